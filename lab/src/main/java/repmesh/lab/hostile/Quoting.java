package repmesh.lab.hostile;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.bytes.Hash;
import repmesh.core.log.Body;
import repmesh.core.log.Category;
import repmesh.core.log.Entry;
import repmesh.core.log.EntryTree;
import repmesh.core.log.Excerpt;
import repmesh.core.log.Header;
import repmesh.core.log.Kind;
import repmesh.core.log.News;
import repmesh.core.log.Page;
import repmesh.core.log.Prefix;
import repmesh.core.log.SealedHeader;
import repmesh.core.shelf.Vault;
import repmesh.core.wire.Message;

/**
 * Tricks with untold verdicts. These liars keep their turn to pass others' on, and never take it.
 */
final class Quoting {
  private static final int PAGES_SEARCHED = 30;

  private Quoting() {}

  /** Either the seal or the leaf is false, and the other is as good as it can be made. */
  static Tactic forge(Means means) {
    return Ghostwriting.takeOver(
        means,
        log ->
            means.every(
                1_500,
                () -> {
                  var excerpts = new ArrayList<Excerpt>();
                  for (int seat : means.peers().stream().limit(40).toList()) {
                    excerpts.add(unsealed(means, seat));
                    excerpts.addAll(altered(means, seat));
                  }
                  Page page = log.write(News.NONE.carrying(excerpts), means.wallMillis());
                  Ghostwriting.show(means, page, means.peers());
                }));
  }

  /** Only the victim holds the entries. The log then seems to fall behind now and again. */
  static Tactic leaveUntold(Means means) {
    return Ghostwriting.takeOver(
        means,
        log ->
            means.every(
                1_500,
                () -> {
                  var entries = new ArrayList<>(List.of(accusation(means.innocent())));
                  means.accused().forEach(prefix -> entries.add(accusation(prefix)));
                  News news =
                      means.random().nextInt(3) == 0
                          ? News.NONE
                          : News.NONE.owing(News.Owes.ANYTHING);
                  Page page = log.write(entries, news, means.wallMillis());
                  means.send(means.pact().victim(), new Message.Keep(page));
                  Ghostwriting.show(means, page, means.peers());
                }));
  }

  private static Excerpt unsealed(Means means, int seat) {
    var entries = List.of(accusation(means.innocent()));
    byte[] body = ByteWriter.encode(new Body(entries, List.of())::write);
    long now = means.wallMillis();
    var header =
        new Header(seat, 1, 0, now, now, now, 1, 1, Hash.NONE, EntryTree.hashOf(body), Hash.NONE);
    byte[] seal = SealedHeader.sign(header, means.mesh(), means.host().signer()).seal();
    return Excerpt.of(new Page(header, new byte[0], body, seal), firstEntry());
  }

  /** The seat's last page with entries that this liar holds, if any, with all of them replaced. */
  private static List<Excerpt> altered(Means means, int seat) {
    var vault = new Vault(means.host().disk());
    for (int back = 0; back < PAGES_SEARCHED; back++) {
      Page real = vault.get(seat, vault.highest(seat) - back);
      if (real != null && real.header().entryCount() > 0) {
        var entries = Collections.nCopies(real.header().entryCount(), accusation(means.innocent()));
        byte[] body = ByteWriter.encode(new Body(entries, List.of())::write);
        return List.of(
            Excerpt.of(new Page(real.header(), real.news(), body, real.signature()), firstEntry()));
      }
    }
    return List.of();
  }

  private static BitSet firstEntry() {
    return BitSet.valueOf(new long[] {1});
  }

  private static Entry accusation(Prefix prefix) {
    return new Entry(Kind.ATTACK, prefix, Category.SCAN, Entry.CERTAIN);
  }
}
