package repmesh.core.credibility;

import org.jspecify.annotations.Nullable;
import repmesh.core.log.entry.Prefix;

/**
 * What a reporter's credibility rests on. Of {@code errors} and {@code charges}, the larger counts.
 *
 * @param errors verdicts that a quorum's confirmations contradicted, less what has been made good
 * @param charges the errors that many confirmers, each by itself, hold against it
 * @param dues what a guest has yet to earn, in errors
 * @param wrongLately verdicts of the minutes still open that a quorum contradicted
 * @param rightLately those that it bore out
 * @param lastMistake null if there has been none since this node started
 */
public record Conduct(
    double errors,
    double charges,
    double dues,
    int wrongLately,
    int rightLately,
    @Nullable Mistake lastMistake) {
  /** A verdict of which a quorum confirmed the opposite. */
  public record Mistake(Prefix prefix, boolean attack, long stampMillis) {}
}
