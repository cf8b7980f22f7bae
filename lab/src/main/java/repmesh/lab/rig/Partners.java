package repmesh.lab.rig;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.gossip.Swaps;
import repmesh.core.log.Header;
import repmesh.core.wire.Message.Head;
import repmesh.core.wire.Message.Heads;
import repmesh.core.wire.Message.Position;
import repmesh.core.wire.Wire;

/** Shows the real node the log heads of the seats that it swaps with. */
final class Partners {
  private static final long FORGET_MILLIS = 2_000;

  private final Cast cast;
  private final Library library;
  private final SplittableRandom random = new SplittableRandom();
  private final Map<Line, Shown> shown = new HashMap<>();

  /** The papers never change, so every seat has the same as the node. */
  private long papersDigest;

  private static final class Shown {
    final long[] numbers;
    long atMillis;

    Shown(int logs) {
      numbers = new long[logs];
    }
  }

  Partners(Cast cast, Library library) {
    this.cast = cast;
    this.library = library;
  }

  long papersDigest() {
    return papersDigest;
  }

  void heads(Line partner, Heads theirs) {
    papersDigest = theirs.papersDigest();
    if (theirs.wantsReply()) {
      swap(partner, false);
    }
  }

  /** Sends the heads that have changed since the last swap on this line. */
  void swap(Line partner, boolean wantsReply) {
    long now = cast.clock.uptimeMillis();
    shown.values().removeIf(old -> now - old.atMillis > FORGET_MILLIS);
    boolean brief = shown.containsKey(partner);
    Shown before = shown.computeIfAbsent(partner, _ -> new Shown(cast.seats()));
    before.atMillis = now;
    long salt = random.nextLong();
    var changed = new ArrayList<Head>();
    for (Header head : headsOf(partner.seat)) {
      if (head.number() > before.numbers[head.reporter()]) {
        before.numbers[head.reporter()] = head.number();
        long number = brief ? head.number() % Heads.BRIEF_MODULUS : head.number();
        changed.add(new Head(head.reporter(), number, Swaps.fingerprint(salt, head.hash())));
      }
    }
    partner.send(new Heads(salt, changed, brief, papersDigest, wantsReply));
  }

  /** The answer to a poll of heads. */
  byte[] summary(int seat) {
    List<Position> all =
        headsOf(seat).stream().map(head -> new Position(head.reporter(), head.number())).toList();
    return ByteWriter.encode(out -> out.list(all, Wire::writePosition));
  }

  private List<Header> headsOf(int seat) {
    long now = cast.clock.uptimeMillis();
    var heads = new ArrayList<Header>();
    for (int log = 0; log < cast.seats(); log++) {
      Header head = library.head(seat, log, now);
      if (head != null) {
        heads.add(head);
      }
    }
    return heads;
  }
}
