package repmesh.core.decision;

import static repmesh.core.evidence.Stance.NEVER;

import java.util.List;
import org.jspecify.annotations.Nullable;
import repmesh.core.evidence.EvidenceStore;
import repmesh.core.evidence.PrefixEvidence;
import repmesh.core.evidence.Stance;
import repmesh.core.log.Prefix;
import repmesh.core.quorum.Scale;
import repmesh.core.quorum.Scales;
import repmesh.core.table.Salt;
import repmesh.core.table.SaltedMap;

/**
 * What the verdicts from before a fall of weights came to, on the weights of then.
 *
 * <p>A claim is judged by the old weights only until another verdict comes. That verdict must gain
 * nothing from them. But nor may it keep a quorum from spreading that a node had found without it.
 * So the tally is noted just before, and allows only what would be backed had the verdict not come.
 */
final class QuorumsBeforeAFall {
  /** A note goes back this far and lasts this long: together, as far as any claim is judged. */
  private static final long SPAN_MILLIS = EdgeAgreement.WEIGHTS_LAG_MILLIS / 2;

  private record Note(long quorumMillis, long notedMillis, int falls) {}

  private final Scales scales;
  private final EvidenceStore evidence;

  /** For each stance. */
  private final List<SaltedMap<Prefix, Note>> notes;

  private long fellMillis = NEVER;
  private int falls;

  QuorumsBeforeAFall(Scales scales, EvidenceStore evidence, Salt salt) {
    this.scales = scales;
    this.evidence = evidence;
    this.notes = List.of(new SaltedMap<>(salt), new SaltedMap<>(salt));
  }

  /** A seat has forked, or weights have fallen by more than nodes may differ. */
  void fell(long nowMillis) {
    fellMillis = nowMillis;
    falls++;
  }

  /** Whether a verdict that is about to be counted calls for a {@link #note}. */
  boolean wantsANote(Prefix prefix, Stance stance, long nowMillis) {
    if (!isRecent(fellMillis, nowMillis)
        || evidence.bound(prefix, stance) < scales.leastBoundWithForkers()) {
      return false;
    }
    Note note = notes.get(stance.ordinal()).get(prefix);
    return note == null || note.falls != falls;
  }

  void note(Prefix prefix, Stance stance, @Nullable WarmPrefix warm, long nowMillis) {
    PrefixEvidence verdicts = evidence.read(prefix, nowMillis);
    long wholeMillis =
        Math.max(warm == null ? NEVER : warm.heardMillis(stance), verdicts.newestMillis(stance));
    Scale scale = scales.highestSince(Math.max(wholeMillis - 1, nowMillis - SPAN_MILLIS));
    long millis = verdicts.quorumOfItsTimeMillis(stance, scale, scales.seats().floor(), NEVER);
    Note last = notes.get(stance.ordinal()).get(prefix);
    notes
        .get(stance.ordinal())
        .put(
            prefix,
            last != null && quorumMillis(prefix, stance, nowMillis) > millis
                ? new Note(last.quorumMillis, last.notedMillis, falls)
                : new Note(millis, nowMillis, falls));
  }

  /** The latest quorum that reached the floor before a recent fall, or {@link Stance#NEVER}. */
  long quorumMillis(Prefix prefix, Stance stance, long nowMillis) {
    Note note =
        notes.get(stance.ordinal()).isEmpty() ? null : notes.get(stance.ordinal()).get(prefix);
    return note != null && isRecent(note.notedMillis, nowMillis) ? note.quorumMillis : NEVER;
  }

  void forgetWhatHasEnded(long nowMillis) {
    for (SaltedMap<Prefix, Note> ofStance : notes) {
      ofStance.values().removeIf(note -> !isRecent(note.notedMillis, nowMillis));
      ofStance.trim();
    }
  }

  /** The seats, the weights or the verdicts that the notes rest on were not those of the mesh. */
  void forgetAll() {
    notes.forEach(SaltedMap::clear);
  }

  private static boolean isRecent(long millis, long nowMillis) {
    return millis <= nowMillis && millis > nowMillis - SPAN_MILLIS;
  }
}
