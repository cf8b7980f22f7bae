package repmesh.core.trust;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.roster.Reporter;

/**
 * The weights that this node attests to its peers, and the ceilings that theirs put on its own.
 *
 * <p>A node that weighs a seat higher than its peers do finds quorums that they will not follow.
 * Comparing debts cannot rule that out, since a small difference in one seat's debt can excuse
 * another's. So the weights themselves are compared, and a tally uses none above its ceiling. Being
 * too low only costs time: such a node still follows the others' quorums.
 */
final class PeerWeights {
  /** The tables of the last {@link Weights#RISE_MILLIS}, and the one in force before them. */
  private final ArrayDeque<Table> recent = new ArrayDeque<>();

  private int[] ceilings = {};

  /** As much as more peers have attested than can be liars of any weight. */
  private int[] vouched = {};

  private long deniedByAny;

  /** How far each seat was under full weight. */
  private record Table(int[] deficits, long fromMillis) {}

  /**
   * Takes this node's newest weights, and returns them with their ceilings.
   *
   * @param weighed the seats that weigh by their records. Nothing is attested against the others,
   *     or a new seat or key would join the count before it joins the sum.
   */
  Weights publish(Weights own, int[] weighed, int rows, long nowMillis) {
    int[] deficits = new int[rows];
    for (int seat : weighed) {
      deficits[seat] = Weights.FULL - own.of(seat);
    }
    if (recent.isEmpty() || !Arrays.equals(deficits, recent.getFirst().deficits)) {
      recent.addFirst(new Table(deficits, nowMillis));
    }
    long youngTables =
        recent.stream()
            .takeWhile(table -> Math.abs(nowMillis - table.fromMillis) < Weights.RISE_MILLIS)
            .count();
    while (recent.size() > youngTables + 1) {
      recent.removeLast();
    }
    return own.under(ceilings).under(vouched);
  }

  /** The tables of a node that was catching up were never those of the mesh. */
  void caughtUp() {
    recent.clear();
  }

  /** Attests a rise only once it has lasted, since a peer that has just started cannot wait. */
  void write(ByteWriter out, int rows) {
    int[] deficits = new int[rows];
    for (Table table : recent) {
      for (int seat = 0; seat < Math.min(rows, table.deficits.length); seat++) {
        deficits[seat] = Math.max(deficits[seat], table.deficits[seat]);
      }
    }
    out.number(rows);
    Arrays.stream(deficits).forEach(out::number);
  }

  /** A peer's weights by seat. */
  static int[] read(ByteReader in) {
    int[] weights = new int[in.upTo(Math.min(Reporter.FIRST_GUEST, in.remaining()))];
    Arrays.setAll(weights, _ -> Weights.FULL - in.upTo(Weights.FULL));
    return weights;
  }

  /**
   * Seats that have lost their credibility can be most of those who answer, with other liars, and
   * claim it back. So no weight counts beyond what more peers attest than all of those.
   *
   * <p>An honest peer that is wiped, or has been away, may not know of a fall. So the word of those
   * that do not say that they tally counts only if, with this node, they are a majority. Without
   * that one slanderer could keep a mesh from starting.
   *
   * <p>Tells whether it has taken that. It takes nothing if so few deny the higher weights that
   * they may be slanderers, since then either side may be the honest one. But a node that knows of
   * a fall itself needs no majority to tell it which side that is.
   *
   * @param tallying those of the peers that say so
   * @param mostInDoubt by how much the two sides may differ in all
   */
  boolean limit(
      List<int[]> peers, List<int[]> tallying, int rows, SampleBounds asked, long mostInDoubt) {
    int liarsAtMost = asked.liarsAtMost();
    int liarsOfAnyWeight = asked.liarsOfAnyWeightAtMost();
    deniedByAny = 0;
    if (peers.size() <= liarsAtMost || liarsOfAnyWeight <= liarsAtMost) {
      vouched = new int[0];
      return true;
    }
    int minority = Math.max(liarsOfAnyWeight, asked.minorityAtMost());
    int[] next = new int[rows];
    long inDoubt = 0;
    for (int seat = 0; seat < rows; seat++) {
      int[] answers = ascending(peers, seat);
      next[seat] = answers[Math.max(0, answers.length - 1 - minority)];
      int attested =
          tallying.size() > liarsOfAnyWeight
              ? ascending(tallying, seat)[tallying.size() - 1 - liarsOfAnyWeight]
              : 0;
      next[seat] = Math.max(next[seat], attested);
      deniedByAny += next[seat] - Math.max(attested, answers[0]);
      int beyondLiars = answers[Math.max(0, answers.length - 1 - liarsOfAnyWeight)];
      int claimed = answers[liarsAtMost];
      // What liars alone may attest, and what only seats that may have missed a fall add to them.
      inDoubt += Math.max(0, claimed - Math.max(next[seat], beyondLiars));
      inDoubt +=
          Math.max(0, Math.min(Math.min(claimed, beyondLiars), ownWeight(seat)) - next[seat]);
    }
    vouched = inDoubt <= mostInDoubt ? next : vouched;
    return inDoubt <= mostInDoubt;
  }

  /**
   * How much of the last {@link #limit} some peer denies, and too few that tally attest. That peer
   * may be a slanderer, or the only one that knows. Only the confirmations can tell.
   */
  long deniedByAny() {
    return deniedByAny;
  }

  private int ownWeight(int seat) {
    int[] deficits = recent.isEmpty() ? new int[0] : recent.getFirst().deficits;
    return Weights.FULL - (seat < deficits.length ? deficits[seat] : 0);
  }

  private static int[] ascending(List<int[]> peers, int seat) {
    int[] answers = new int[peers.size()];
    Arrays.setAll(answers, i -> seat < peers.get(i).length ? peers.get(i)[seat] : Weights.FULL);
    Arrays.sort(answers);
    return answers;
  }

  /** Each ceiling becomes the peers' median. Liars cannot put it under every honest answer. */
  void adopt(List<int[]> peers, int rows, int liarsAtMost) {
    if (peers.size() <= liarsAtMost) {
      return;
    }
    var poll = new Poll(peers.size(), liarsAtMost);
    ceilings = new int[rows];
    for (int seat = 0; seat < rows; seat++) {
      for (int[] peer : peers) {
        poll.add(seat < peer.length ? peer[seat] : Weights.FULL);
      }
      ceilings[seat] = poll.close(Weights.FULL);
    }
  }
}
