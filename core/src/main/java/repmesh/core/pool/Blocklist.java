package repmesh.core.pool;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import repmesh.core.log.Prefix;

/** Reads the pooled blocks off the docket. There are none until the pool has opened. */
final class Blocklist {
  private final Docket docket;
  private final States states;
  private final Judge judge;

  Blocklist(Docket docket, States states, Judge judge) {
    this.docket = docket;
    this.states = states;
    this.judge = judge;
  }

  /** Less the allowlist. */
  List<Block> slices(int firstSlice, int count, long nowMillis) {
    var blocks = new ArrayList<Block>();
    if (states.isOpen()) {
      docket
          .slices(firstSlice, count)
          .filter(open -> open.isBlocked() && nowMillis < judge.untilMillis(open))
          .forEach(open -> {
            for (Prefix piece : states.allowlist().subtractFrom(open.prefix)) {
              blocks.add(new Block(piece, open.sinceMillis, judge.untilMillis(open)));
            }
          });
    }
    return blocks;
  }

  /** Whatever the allowlist says. */
  @Nullable Block find(Prefix prefix, long nowMillis) {
    Case open = states.isOpen() ? docket.find(prefix) : null;
    return open != null && open.isBlocked() && nowMillis < judge.untilMillis(open)
        ? new Block(prefix, open.sinceMillis, judge.untilMillis(open))
        : null;
  }
}
