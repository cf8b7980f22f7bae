package repmesh.node.category;

import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import repmesh.core.credibility.Standing;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.node.crypto.NodeSalt;

/**
 * The category of each accused prefix, as this node has heard it. Neither the evidence nor a
 * certificate has one, so it is the choice of a {@link Panel}: each seat's newest accusation, by
 * the seat's weight. The cost does not grow with the mesh. Any thread may ask.
 */
public final class Categories {
  private static final Category[] ALL = Category.values();

  /** At 24 bytes each. */
  private static final int MOST_ROWS = 1 << 21;

  private static final long REWEIGH_MILLIS = 30_000;

  private final int self;
  private final Panel panel;
  private final CategoryVotes votes;
  private final Supplier<List<Standing>> standings;
  private final LongSupplier uptimeMillis;
  private final double[] sums = new double[ALL.length];
  private long reweighAtMillis = Long.MIN_VALUE;

  /** {@code standings} is asked only by whoever tells what is heard. */
  public Categories(
      int self, long keptMillis, Supplier<List<Standing>> standings, LongSupplier uptimeMillis) {
    this.self = self;
    this.standings = standings;
    this.uptimeMillis = uptimeMillis;
    panel = new Panel(self, NodeSalt.SALT);
    votes = new CategoryVotes(MOST_ROWS, TimeUnit.MILLISECONDS.toMinutes(keptMillis) + 2);
  }

  /** The sensor's verdicts can block before they are on a page. */
  public void posted(List<Entry> entries) {
    heard(self, entries);
  }

  /** Takes anyone's page. */
  public synchronized void heard(int reporter, List<Entry> entries) {
    long nowMillis = uptimeMillis.getAsLong();
    if (nowMillis >= reweighAtMillis) {
      reweighAtMillis = nowMillis + REWEIGH_MILLIS;
      panel.follow(standings.get());
    }
    int voter = panel.voterOf(reporter);
    for (int i = 0; voter >= 0 && i < entries.size(); i++) {
      Entry entry = entries.get(i);
      if (entry.kind() == Kind.ATTACK && entry.confidence() > 0) {
        votes.put(
            entry.prefix(), voter, entry.category(), TimeUnit.MILLISECONDS.toMinutes(nowMillis));
      }
    }
  }

  /** Null if none of the panel has accused exactly this prefix. Of equals, the first wins. */
  public synchronized @Nullable Category of(Prefix prefix) {
    Arrays.fill(sums, 0);
    long minute = TimeUnit.MILLISECONDS.toMinutes(uptimeMillis.getAsLong());
    votes.tally(prefix, minute, panel.weights(), sums);
    int best = 0;
    for (int i = 1; i < sums.length; i++) {
      best = sums[i] > sums[best] ? i : best;
    }
    return sums[best] > 0 ? ALL[best] : null;
  }
}
