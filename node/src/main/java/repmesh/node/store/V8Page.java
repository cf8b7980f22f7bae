package repmesh.node.store;

import java.util.List;
import repmesh.core.bytes.ByteReader;
import repmesh.core.log.Entry;
import repmesh.core.log.ForkProof;
import repmesh.core.log.Page;
import repmesh.core.roster.Directory;
import repmesh.core.roster.Verifier;

record V8Page(Page page) implements PageView {
  static PageView read(byte[] bytes) {
    return new V8Page(ByteReader.decode(bytes, Page::read));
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
    return page.header().equals(((V8Page) other).page.header());
  }

  @Override
  public boolean contradicts(PageView later) {
    return ForkProof.conflict(page.header(), ((V8Page) later).page.header());
  }

  @Override
  public boolean isGenuine(Directory directory, Verifier verifier) {
    return page.sealed().isGenuine(directory, verifier);
  }

  @Override
  public List<Entry> entries() {
    return page.openBody().entries();
  }
}
