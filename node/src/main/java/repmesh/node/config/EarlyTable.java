package repmesh.node.config;

import java.util.List;
import org.jspecify.annotations.Nullable;
import repmesh.core.decision.EarlyRule;

/** Reads the config's {@code [early]}. */
final class EarlyTable {
  private static final String SITES = "early.sites";
  private static final String SHARE = "early.site_share";
  private static final String HOLD = "early.hold_seconds";
  private static final String CAP = "early.cap";
  static final List<String> KEYS = List.of(SITES, SHARE, HOLD, CAP);

  private EarlyTable() {}

  static @Nullable EarlyRule read(ConfigFields in) {
    // Blocks an attacker before its first packet here. Off, since a few captured sensors can then
    // block anything at this node. Turn it on where a missed attack costs more than a wrong block
    // of minutes. The gain and the harm are in journal/first-sight.md.
    if (KEYS.stream().noneMatch(in::has)) {
      return null;
    }
    double share = in.has(SHARE) ? in.number(SHARE) : EarlyRule.USUAL_SHARE;
    in.require(share >= 0.01 && share <= 1, SHARE, () -> "must be from 0.01 to 1");
    return new EarlyRule(
        (int) in.whole(SITES, 3, 10_000),
        share,
        1000 * (in.has(HOLD) ? in.whole(HOLD, 1, 600) : 120),
        in.has(CAP) ? (int) in.whole(CAP, 1, 100_000) : 1_000);
  }
}
