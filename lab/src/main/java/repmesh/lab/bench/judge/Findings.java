package repmesh.lab.bench.judge;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import repmesh.lab.bench.recording.Course;
import repmesh.lab.bench.recording.Latencies;
import repmesh.lab.traffic.Label.Truth;

/** What the judge found, for one tag or for all. */
final class Findings {
  /** A way to break a promise. */
  enum Breach {
    MISSING_BLOCKS("a block was missing"),
    LATE_BLOCKS("a block took over 10 s"),
    FALSE_BLOCKS("a block had no quorum behind it"),
    FALSE_LIFTS("a block was lifted with no quorum of clears"),
    LATE_LIFTS("a lift was missing or took over 10 s"),
    WRONG_WHEN_FRESH("a node that had come back said fresh while over 10 s out of date"),
    DISAGREEMENTS("the nodes disagreed at the end");

    final String words;

    Breach(String words) {
      this.words = words;
    }
  }

  /** How long a block or a lift that was decided at some time took to be everywhere. */
  record Delay(long decidedMillis, long millis) {}

  private record Example(long fromMillis, String words) {}

  static final int EXAMPLES = 3;

  /** The time to block everywhere, of each timed block. */
  final Latencies toBlock = new Latencies();

  /** The same, by the second in which each stretch of the run begins. */
  final SortedMap<Long, Latencies> toBlockByStretch = new TreeMap<>();

  /** By the stretch in which the right answer last changed. */
  final SortedMap<Long, Map<Breach, Long>> breachesByStretch = new TreeMap<>();

  /** By node, the timed blocks that it or another of its driver's showed last. */
  final Map<Integer, Long> timesLast = new TreeMap<>();

  /** Of a sample of the timed blocks, the time until half of the nodes, or 99%, showed each. */
  final Latencies toMedianNode = new Latencies();

  final Latencies to99thNode = new Latencies();

  final Latencies toEnforce = new Latencies();
  final Latencies fromFirstSighting = new Latencies();
  final Latencies toLift = new Latencies();

  /** When each timed block was decided, unless its prefix had been blocked before. */
  final Map<String, Long> decided = new HashMap<>();

  final List<Delay> blockDelays = new ArrayList<>();
  final List<Delay> liftDelays = new ArrayList<>();

  /** Of blocks decided in the warm-up or the tail. */
  final Latencies untimed = new Latencies();

  /** From a node's return, or a postponed verdict, to the block. */
  final Latencies afterOutage = new Latencies();

  /** Timed blocks that were everywhere before the deciding verdict was due. */
  long early;

  long attackers;
  long attackersBlocked;
  long benign;
  long benignBlocked;
  private final Map<Breach, Long> counts = new EnumMap<>(Breach.class);
  private final Map<Breach, List<Example>> examples = new EnumMap<>(Breach.class);

  private final Map<Breach, SortedSet<String>> atFreshNodes = new EnumMap<>(Breach.class);

  /** The prefixes that a fresh node had wrong, or whose block was false or missing at any node. */
  final Set<String> toJudgeAgain = new HashSet<>();

  /** An attacker is blocked once every node shows it, and an innocent once any does. */
  void count(Truth truth, boolean anywhere, boolean everywhere) {
    if (truth == Truth.ATTACKER) {
      attackers++;
      attackersBlocked += everywhere ? 1 : 0;
    } else if (truth == Truth.BENIGN) {
      benign++;
      benignBlocked += anywhere ? 1 : 0;
    }
  }

  void timed(long decidedMillis, long millis) {
    toBlock.add(millis);
    blockDelays.add(new Delay(decidedMillis, millis));
    long second = stretchOf(decidedMillis);
    toBlockByStretch.computeIfAbsent(second, _ -> new Latencies()).add(millis);
  }

  void timedLift(long decidedMillis, long millis) {
    toLift.add(millis);
    liftDelays.add(new Delay(decidedMillis, millis));
  }

  /** The earliest examples are kept, since later ones often follow from them. */
  void add(Breach breach, long fromMillis, String example) {
    counts.merge(breach, 1L, Long::sum);
    breachesByStretch
        .computeIfAbsent(stretchOf(fromMillis), _ -> new EnumMap<>(Breach.class))
        .merge(breach, 1L, Long::sum);
    List<Example> some = examples.computeIfAbsent(breach, _ -> new ArrayList<>());
    some.add(new Example(fromMillis, example));
    some.sort(Comparator.comparingLong(Example::fromMillis).thenComparing(Example::words));
    if (some.size() > EXAMPLES) {
      some.removeLast();
    }
  }

  void addAtFreshNode(Breach breach, String prefix, String example) {
    atFreshNodes.computeIfAbsent(breach, _ -> new TreeSet<>()).add(example);
    toJudgeAgain.add(prefix);
  }

  SortedSet<String> atFreshNodes(Breach breach) {
    return atFreshNodes.getOrDefault(breach, new TreeSet<>());
  }

  /** The second in which the stretch with this time begins. */
  static long stretchOf(long millis) {
    return millis / Course.STRETCH_MILLIS * Course.STRETCH_MILLIS / 1_000;
  }

  long count(Breach breach) {
    return counts.getOrDefault(breach, 0L);
  }

  /**
   * @param fromAcks what is left of these findings if verdicts count from their acknowledgements
   */
  List<String> breachesInWords(Findings fromAcks) {
    var words = new ArrayList<String>();
    examples.forEach((breach, some) ->
        words.add(
            "%s, %d times (at fresh nodes %d, or %d counting from the 200), such as %s"
                .formatted(
                    breach.words,
                    count(breach),
                    atFreshNodes(breach).size(),
                    fromAcks.atFreshNodes(breach).size(),
                    some.stream().map(Example::words).collect(Collectors.joining("; ")))));
    return words;
  }
}
