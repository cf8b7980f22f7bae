package repmesh.lab.rig;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;
import repmesh.core.log.Claim;
import repmesh.core.log.Draft;
import repmesh.core.log.Page;
import repmesh.core.wire.Message.AskTail;
import repmesh.core.wire.Message.Hold;
import repmesh.core.wire.Message.Keep;
import repmesh.core.wire.Message.Seal;

/**
 * The way of a simulated seat's page from draft to seal. It takes the time that a majority of
 * witnesses would. Where the real node is a witness it gets its messages, and is not waited for.
 */
final class Custody {
  private static final long INCARNATION = 1;

  private final Cast cast;
  private final Strand wire;
  private final Exchange exchange;
  private final Library library;
  private final Consumer<Page> onSealed;
  private final Int2ObjectMap<Hold> unsealed = new Int2ObjectOpenHashMap<>();
  private final Int2ObjectMap<Deque<Page>> drafts = new Int2ObjectOpenHashMap<>();

  Custody(Cast cast, Strand wire, Exchange exchange, Library library, Consumer<Page> onSealed) {
    this.cast = cast;
    this.wire = wire;
    this.exchange = exchange;
    this.library = library;
    this.onSealed = onSealed;
  }

  /**
   * Any thread may call this. The seal is scheduled from the wire's own thread: when that is late,
   * a timer from outside that is due already overtakes those that it holds.
   */
  void drafted(Page page, long custodyMillis) {
    long sealAtMillis = cast.clock.uptimeMillis() + custodyMillis;
    wire.after(
        0,
        () -> {
          hold(page);
          drafts.computeIfAbsent(page.header().reporter(), _ -> new ArrayDeque<>()).addLast(page);
          wire.after(
              Math.max(0, sealAtMillis - cast.clock.uptimeMillis()),
              () -> seal(oldestDraftOf(page)));
        });
  }

  /** A stall while a timer is set can still put it behind that of the author's next page. */
  private Page oldestDraftOf(Page due) {
    return drafts.get(due.header().reporter()).removeFirst();
  }

  /** A seat that starts asks every other for the end of its log. */
  void restarted(int author) {
    exchange.send(author, new AskTail(Claim.sign(INCARNATION, cast.meshId(), cast.key(author))));
  }

  void lack(Line author, long number) {
    Page page = library.get(author.seat, number);
    Hold hold = unsealed.get(author.seat);
    if (page != null) {
      author.send(new Keep(page));
      if (hold != null && hold.draft().header().number() == number + 1) {
        author.send(hold);
      }
    }
  }

  private void hold(Page page) {
    int author = page.header().reporter();
    if (cast.nodeWitnesses(author)) {
      int attempt = (int) page.header().number();
      var hold = new Hold(Draft.sign(page, INCARNATION, attempt, cast.meshId(), cast.key(author)));
      unsealed.put(author, hold);
      exchange.send(author, hold);
    }
  }

  private void seal(Page page) {
    int author = page.header().reporter();
    onSealed.accept(page);
    if (cast.nodeWitnesses(author)) {
      unsealed.remove(author);
      exchange.send(author, new Seal(page.header().number(), page.signature()));
    }
  }
}
