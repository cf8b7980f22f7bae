package repmesh.node.store;

import java.util.List;
import repmesh.core.bytes.ByteReader;
import repmesh.core.log.Entry;
import repmesh.core.roster.Directory;
import repmesh.core.roster.Signer;
import repmesh.core.roster.Verifier;
import repmesh.mesh.host.Signatures;
import repmesh.mesh.log.Page;
import repmesh.mesh.log.StoredPage;
import repmesh.node.crypto.Ed25519;

record V9Page(Page page) implements PageView {
  /** An archive is read without a node's key, and nothing is signed. */
  private static final Signer NOBODY = Ed25519.generate();

  static PageView read(byte[] bytes) {
    return new V9Page(StoredPage.readHeld(new ByteReader(bytes)).page());
  }

  @Override
  public int reporter() {
    return page.header().reporter();
  }

  @Override
  public long number() {
    return page.header().number();
  }

  @Override
  public long firstSeq() {
    return page.header().firstSeq();
  }

  @Override
  public long nextSeq() {
    return page.header().nextSeq();
  }

  @Override
  public long pauseMillis() {
    return page.header().stampMillis() - page.header().previousStampMillis();
  }

  @Override
  public boolean isSameAs(PageView other) {
    return page.head().equals(((V9Page) other).page.head());
  }

  @Override
  public boolean contradicts(PageView later) {
    return later.number() == number() + 1
        ? !((V9Page) later).page.header().follows(page.header(), page.head().hash())
        : later.firstSeq() <= nextSeq();
  }

  @Override
  public boolean isGenuine(Directory directory, Verifier verifier) {
    return page.signed()
        .isGenuine(directory, new Signatures(directory.roster().meshId(), NOBODY, verifier));
  }

  @Override
  public List<Entry> entries() {
    return page.entries();
  }
}
