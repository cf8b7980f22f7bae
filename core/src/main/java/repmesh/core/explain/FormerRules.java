package repmesh.core.explain;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.certification.QuorumTimes;
import repmesh.core.decision.state.Block;
import repmesh.core.host.Disk;
import repmesh.core.host.Timing;
import repmesh.core.roster.Rules;

/** The rules under which this node has run. A block outlasts those that made it. */
final class FormerRules {
  private static final String NAME = "rules";
  private static final int MAX_KEPT = 8;

  /** The rules under which a block may have been made, and its quorum's time if so. */
  record BlockOrigin(Rules rules, long quorumMillis) {}

  private record Used(Rules rules, long untilMillis) {}

  private final Disk besideKey;
  private final Rules running;

  /** The newest first. */
  private final List<Used> used = new ArrayList<>();

  FormerRules(Disk besideKey, Rules running) {
    this.besideKey = besideKey;
    this.running = running;
    byte[] saved = besideKey.load(NAME);
    for (var in = new ByteReader(saved == null ? new byte[0] : saved); in.remaining() > 0; ) {
      var rules = new Rules(Double.longBitsToDouble(in.fixed64()), in.number(), in.number());
      used.add(new Used(rules, in.fixed64()));
    }
  }

  /** Only once the time is known. */
  void noteRunning(long nowMillis) {
    if (!used.isEmpty() && used.getFirst().rules.equals(running)) {
      return;
    }
    used.replaceAll(it -> new Used(it.rules, Math.min(it.untilMillis, nowMillis)));
    used.addFirst(new Used(running, Long.MAX_VALUE));
    var out = new ByteWriter();
    for (Used it : used.subList(0, Math.min(used.size(), MAX_KEPT))) {
      out.fixed64(Double.doubleToLongBits(it.rules.threshold()));
      out.number(it.rules.lifeMillis());
      out.number(it.rules.holdMillis());
      out.fixed64(it.untilMillis);
    }
    besideKey.save(NAME, out.toBytes());
    besideKey.syncWithin(Timing.SPREAD_MILLIS, () -> {});
  }

  /**
   * The likeliest first: those under the rules that ran at their time. One is the life before the
   * block began, since a seat endorses any time up to that of a quorum which it has found.
   */
  List<BlockOrigin> originsOf(
      Block block, Rules present, QuorumTimes.Attack certified, long atMillis) {
    boolean isCertified = certified.endMillis() == block.untilMillis();
    long spanMillis = isCertified ? certified.endMillis() - certified.millis() : 0;
    Stream<Rules> former =
        used.stream()
            .filter(
                it -> block.sinceMillis() <= it.untilMillis || it.rules.spanMillis() == spanMillis)
            .map(Used::rules);
    List<Rules> known = Stream.concat(Stream.of(present), former).toList();
    var origins = new ArrayList<BlockOrigin>();
    Rules newer = present;
    for (Rules rules : known) {
      // Between a new roster and its restart, a node tallies by the old life and states the new
      // span.
      for (Rules stated : List.of(rules, newer)) {
        long quorumMillis = block.untilMillis() - (isCertified ? spanMillis : stated.spanMillis());
        origins.add(new BlockOrigin(rules, quorumMillis));
      }
      newer = rules;
    }
    long beforeMillis = block.sinceMillis() - present.lifeMillis() + 1;
    if (origins.getFirst().quorumMillis < beforeMillis) {
      origins.add(new BlockOrigin(present, beforeMillis));
    }
    return IntStream.range(0, origins.size())
        .filter(i -> origins.indexOf(origins.get(i)) == i)
        .mapToObj(origins::get)
        .sorted(
            Comparator.comparing(it -> {
              long madeMillis = Math.min(atMillis, Math.max(block.sinceMillis(), it.quorumMillis));
              return !it.rules.equals(runningAt(madeMillis));
            }))
        .toList();
  }

  private Rules runningAt(long millis) {
    return used.reversed().stream()
        .filter(it -> millis <= it.untilMillis)
        .map(Used::rules)
        .findFirst()
        .orElse(running);
  }
}
