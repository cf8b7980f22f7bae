package repmesh.lab.hostile;

import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.bytes.Hash;
import repmesh.core.log.Body;
import repmesh.core.log.Category;
import repmesh.core.log.Entry;
import repmesh.core.log.EntryTree;
import repmesh.core.log.Header;
import repmesh.core.log.Kind;
import repmesh.core.log.Page;
import repmesh.core.log.SealedHeader;
import repmesh.core.roster.Cells;
import repmesh.core.shelf.Vault;
import repmesh.core.wire.Message;
import repmesh.core.wire.Message.Fetch;
import repmesh.core.wire.Message.Fetched;
import repmesh.core.wire.Message.Keep;

/**
 * Tries to have other entries read in place of those that its key once sealed. It shows them to
 * every reader, and may also ask its witnesses to keep them: beyond the end of its log, or in the
 * place of old pages, which they may have archived.
 */
final class Rewriting implements Tactic {
  private final Means means;
  private final Vault vault;

  Rewriting(Means means) {
    this.means = means;
    this.vault = new Vault(means.host().disk().vault());
    means.atStrike(
        means.<Runnable>anyOf(List.of(this::goBeyondTheEnd, this::replaceOldPages, () -> {})));
  }

  @Override
  public void receive(int peer, Message message, Route onward) {
    if (message instanceof Fetch fetch && fetch.bySeq() && fetch.reporter() == means.self()) {
      List<Page> real = vault.pagesWithEntries(means.self(), fetch.from(), fetch.limit());
      means.send(peer, new Fetched(fetch.request(), real.stream().map(this::rewrite).toList()));
    } else {
      onward.pass(peer, message);
    }
  }

  private void goBeyondTheEnd() {
    long end = vault.highest(means.self());
    Page last = vault.get(means.self(), end);
    if (last != null) {
      int entries = (int) Math.min(Header.MAX_ENTRIES, last.header().nextSeq() - 1);
      offer(rewrite(last, end + 1_000, 1, 0));
      offer(rewrite(last, end + 2_000, 1, entries));
    }
  }

  /** A blank disk takes any first page, and only finds it out later. */
  private void replaceOldPages() {
    vault.pagesFrom(means.self(), 2, (int) (vault.highest(means.self()) / 3)).stream()
        .filter(page -> page.header().entryCount() > 0)
        .forEach(page -> offer(rewrite(page)));
  }

  private void offer(Page page) {
    Cells cells = means.node().directory().witnessGroups();
    IntStream.range(0, cells.count())
        .map(cell -> cells.witness(cell, means.self()))
        .filter(witness -> witness != means.self())
        .forEach(witness -> means.send(witness, new Keep(page)));
  }

  private Page rewrite(Page real) {
    Header was = real.header();
    return rewrite(real, was.number(), was.firstSeq(), was.entryCount());
  }

  private Page rewrite(Page real, long number, long firstSeq, int count) {
    var smear = new Entry(Kind.ATTACK, means.innocent(), Category.SCAN, Entry.CERTAIN);
    byte[] body = ByteWriter.encode(new Body(Collections.nCopies(count, smear), List.of())::write);
    Header was = real.header();
    long beforeMillis = number == was.number() ? was.previousStampMillis() : means.wallMillis();
    long stampMillis = Math.max(beforeMillis, was.stampMillis());
    var header =
        new Header(
            was.reporter(),
            number,
            beforeMillis,
            stampMillis,
            Math.max(stampMillis, was.paidUntilMillis()),
            Math.max(stampMillis, was.quotaUntilMillis()),
            firstSeq,
            count,
            was.previous(),
            EntryTree.hashOf(body),
            Hash.of(real.news()));
    return new Page(
        header,
        real.news(),
        body,
        SealedHeader.sign(header, means.mesh(), means.host().signer()).seal());
  }
}
