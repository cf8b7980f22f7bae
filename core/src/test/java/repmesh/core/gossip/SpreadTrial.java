package repmesh.core.gossip;

import static repmesh.core.host.Timing.NEVER;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import repmesh.core.host.Timing;
import repmesh.core.log.Page;
import repmesh.core.roster.Roster;
import repmesh.core.wire.MessageType;

/**
 * Times how a page spreads that liars gave to one honest node, while every seat writes, and the
 * liars relay and serve nothing. Run it with the seats, sites, liars in percent, seconds and seed.
 *
 * @param spreadMillis for each such page, until the last honest node had it, in order
 * @param lagMillis how far the honest nodes' sweeps trailed, sampled twice a second, in order
 * @param kbitsIn a second, at the mean honest node
 */
record SpreadTrial(List<Long> spreadMillis, List<Long> lagMillis, Map<MessageType, Long> kbitsIn) {
  private static final int PAGES_A_STEP = 10;
  private static final int ENTRIES_A_SECOND = 150;

  static void main(String[] args) {
    int[] given = Arrays.stream(args).mapToInt(Integer::parseInt).toArray();
    SpreadTrial trial = run(given[0], given[1], given[2], given[3], given[4]);
    IO.println(
        "%s: spread %s, sweeps trail %s, kbit/s %s"
            .formatted(
                Arrays.toString(given),
                summary(trial.spreadMillis),
                summary(trial.lagMillis),
                trial.kbitsIn));
  }

  static SpreadTrial run(int seats, int sites, int liarPercent, int seconds, long seed) {
    var mesh = new GossipMesh(seats, sites, seed);
    var shuffled = new ArrayList<>(IntStream.range(0, seats).boxed().toList());
    Collections.shuffle(shuffled, mesh.random);
    List<Integer> liars =
        shuffled.subList(0, Math.min(Roster.liarsAmong(seats), seats * liarPercent / 100));
    IntPredicate lies = new IntOpenHashSet(liars)::contains;
    List<GossipNode> honest = mesh.running(lies.negate());
    mesh.withhold(lies);
    mesh.await(20_000, () -> honest.stream().allMatch(node -> node.gossip().sweptMillis() > NEVER));
    long gapMillis = Math.max(250, Timing.pageMillis(seats));
    honest.forEach(node -> keepWriting(mesh, node, mesh.random.nextLong(gapMillis), gapMillis));
    mesh.run(2_000);
    honest.forEach(node -> node.bytesIn.clear());

    long startMillis = mesh.nowMillis();
    var hidden = new ArrayList<Page>();
    var lags = new ArrayList<Long>();
    while (mesh.nowMillis() < startMillis + 1_000L * seconds) {
      for (int i = 0; i < PAGES_A_STEP && !liars.isEmpty(); i++) {
        int liar = mesh.random.nextInt(liars.size());
        int victim = honest.get(mesh.random.nextInt(honest.size())).number;
        mesh.schedule(
            mesh.random.nextLong(500),
            () -> {
              hidden.add(mesh.node(liars.get(liar)).signer.next(mesh.nowMillis(), 1));
              mesh.slip(liars.get((liar + 1) % liars.size()), victim, hidden.getLast());
            });
      }
      mesh.run(500);
      honest.forEach(node -> lags.add(node.sweepLagMillis()));
    }
    mesh.awaitHeard(Timing.PROMISE_MILLIS, lies.negate(), hidden);

    var kbits = new EnumMap<MessageType, Long>(MessageType.class);
    honest.forEach(
        node -> node.bytesIn.forEach((type, bytes) -> kbits.merge(type, bytes, Long::sum)));
    kbits.replaceAll((_, bytes) -> 8 * bytes / honest.size() / (mesh.nowMillis() - startMillis));
    List<Long> spreads =
        hidden.stream()
            .map(page ->
                honest.stream().mapToLong(node -> node.heardMillis(page)).summaryStatistics())
            .map(heard -> heard.getMax() - heard.getMin())
            .sorted()
            .toList();
    return new SpreadTrial(spreads, lags.stream().sorted().toList(), kbits);
  }

  private static void keepWriting(
      GossipMesh mesh, GossipNode node, long firstMillis, long gapMillis) {
    mesh.schedule(
        firstMillis,
        () -> {
          node.write((int) (ENTRIES_A_SECOND * gapMillis / 1_000));
          keepWriting(mesh, node, gapMillis, gapMillis);
        });
  }

  private static String summary(List<Long> sorted) {
    return sorted.isEmpty()
        ? "-"
        : "%d / %d / %d ms (median, p99, worst of %d)"
            .formatted(
                sorted.get(sorted.size() / 2),
                sorted.get(sorted.size() * 99 / 100),
                sorted.getLast(),
                sorted.size());
  }
}
