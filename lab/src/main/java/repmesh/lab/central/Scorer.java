package repmesh.lab.central;

import it.unimi.dsi.fastutil.objects.Object2ObjectOpenHashMap;
import java.util.Map;
import java.util.Optional;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;

/**
 * The pool's rule at its cheapest: every seat weighs 1, and nothing expires. That is right for a
 * run shorter than a verdict's life, whose length also bounds the table.
 */
final class Scorer {
  private static final int THRESHOLD_POINTS = 21;

  /** A block, or its lift. */
  record Change(Prefix prefix, boolean blocked) {}

  /** The votes to change a prefix's state, since it last changed. */
  private static final class Motion {
    final boolean blocked;
    final byte[] confidences;
    int hundredths;

    Motion(boolean blocked, int seats) {
      this.blocked = blocked;
      confidences = new byte[seats];
    }
  }

  private final int seats;
  private final Map<Prefix, Motion> motions = new Object2ObjectOpenHashMap<>();

  Scorer(int seats) {
    this.seats = seats;
  }

  /** A seat counts once, at its highest confidence. A benign confirmation is a clear. */
  Optional<Change> hear(int seat, Entry entry) {
    Motion motion = motions.computeIfAbsent(entry.prefix(), _ -> new Motion(false, seats));
    boolean accuses = entry.kind() == Kind.ATTACK;
    int gain = entry.confidence() - motion.confidences[seat];
    if (entry.kind() == Kind.CONFIRM_ATTACK || accuses == motion.blocked || gain <= 0) {
      return Optional.empty();
    }
    motion.confidences[seat] = (byte) entry.confidence();
    motion.hundredths += gain;
    if (motion.hundredths < THRESHOLD_POINTS * seats) {
      return Optional.empty();
    }
    motions.put(entry.prefix(), new Motion(accuses, seats));
    return Optional.of(new Change(entry.prefix(), accuses));
  }
}
