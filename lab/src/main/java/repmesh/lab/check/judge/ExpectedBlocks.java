package repmesh.lab.check.judge;

import static repmesh.lab.reference.Promises.BAND;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import repmesh.lab.check.history.HistoryEvent.Answered;
import repmesh.lab.check.history.HistoryEvent.Sent;
import repmesh.lab.check.history.PostedVote;
import repmesh.lab.check.history.Setup;
import repmesh.lab.reference.Promises;

/**
 * Works out from the honest votes on each story prefix what the mesh may, and must, do about it.
 * For "may", every vote counts from when it was sent, at full weight, and all liars are for it. For
 * "must", only acknowledged votes count, at the least weight that any node gave them.
 */
final class ExpectedBlocks {

  /** What clocks, and the epochs in which verdicts expire, may add or take away. */
  private static final long EXPIRY_SLACK_MILLIS = 10_000;

  /**
   * @param crossed when acknowledged accusers made a quorum
   * @param mustHoldUntil before which neither expiry nor clears can have lifted the block
   * @param ended when the lift by a quorum of clears could wait no longer, or else when it has
   *     surely expired
   */
  record Ruling(String prefix, long mayBlockFrom, long crossed, long mustHoldUntil, long ended) {}

  private static final class Ballot {
    final int node;
    final PostedVote vote;
    final long sent;
    long acknowledged = FaultSpan.NEVER;

    Ballot(int node, PostedVote vote, long sent) {
      this.node = node;
      this.vote = vote;
      this.sent = sent;
    }
  }

  private final Setup setup;
  private final LowestWeights weights;
  private final OwedLifts lifts;
  private final Map<String, List<Ballot>> byPrefix = new HashMap<>();
  private final Map<List<Integer>, List<Ballot>> unanswered = new HashMap<>();

  ExpectedBlocks(Setup setup, LowestWeights weights, FaultHistory faults) {
    lifts = new OwedLifts(setup, faults);
    this.setup = setup;
    this.weights = weights;
  }

  void sent(Sent sent) {
    for (PostedVote vote : sent.votes()) {
      var ballot = new Ballot(sent.node(), vote, sent.at());
      byPrefix.computeIfAbsent(vote.prefix(), _ -> new ArrayList<>()).add(ballot);
      unanswered
          .computeIfAbsent(List.of(sent.node(), sent.request()), _ -> new ArrayList<>())
          .add(ballot);
    }
  }

  void answered(Answered answer) {
    List<Ballot> ballots = unanswered.remove(List.of(answer.node(), answer.request()));
    if (ballots != null && answer.status() == 200) {
      ballots.forEach(ballot -> ballot.acknowledged = answer.to());
    }
  }

  Map<String, Ruling> rulings() {
    var rulings = new HashMap<String, Ruling>();
    byPrefix.forEach((prefix, ballots) -> rulings.put(prefix, rule(prefix, ballots)));
    return rulings;
  }

  private Ruling rule(String prefix, List<Ballot> ballots) {
    List<Ballot> accusing = ballots.stream().filter(b -> b.vote.says().accuses()).toList();
    List<Ballot> clearing = ballots.stream().filter(b -> !b.vote.says().accuses()).toList();
    long mayBlockFrom = possibleQuorum(accusing);
    long mustHoldUntil =
        Math.min(possibleQuorum(clearing), mayBlockFrom + setup.holdMillis() - EXPIRY_SLACK_MILLIS);
    long lastAccused = accusing.stream().mapToLong(b -> b.acknowledged).max().orElse(0);
    List<Ballot> newer = clearing.stream().filter(b -> b.sent > lastAccused).toList();
    long cleared =
        lifts.owedFrom(sureQuorum(newer, 0), sureQuorum(newer, Promises.mostLiars(setup.seats())));
    long expired = lastAccused + 2 * setup.lifeMillis() + setup.holdMillis() + EXPIRY_SLACK_MILLIS;
    long crossed =
        sureQuorum(accusing.stream().filter(b -> !b.vote.says().isConfirmation()).toList(), 0);
    return new Ruling(prefix, mayBlockFrom, crossed, mustHoldUntil, Math.min(cleared, expired));
  }

  private long possibleQuorum(List<Ballot> ballots) {
    long percent = 100L * setup.playing(Setup.Role.LIAR).size();
    var counted = new HashMap<Integer, Integer>();
    for (Ballot ballot : ballots.stream().sorted(Comparator.comparingLong(b -> b.sent)).toList()) {
      int before = counted.getOrDefault(ballot.node, 0);
      percent += counted.merge(ballot.node, ballot.vote.percent(), Math::max) - before;
      if (percent >= Math.round(100 * setup.threshold() * setup.seats())) {
        return ballot.sent;
      }
    }
    return FaultSpan.NEVER;
  }

  private long sureQuorum(List<Ballot> ballots, int spareSeats) {
    long first = ballots.stream().mapToLong(b -> b.sent).min().orElse(0);
    List<Ballot> live =
        ballots.stream()
            .filter(b -> b.acknowledged < first + setup.lifeMillis() / 2)
            .filter(b -> setup.role(b.node) == Setup.Role.HONEST)
            .sorted(Comparator.comparingLong(b -> b.acknowledged))
            .toList();
    var counted = new HashMap<Integer, Double>();
    for (Ballot ballot : live) {
      double weight = weights.leastAround(ballot.node, ballot.acknowledged);
      counted.merge(ballot.node, weight * ballot.vote.percent(), Math::max);
      double percent = counted.values().stream().mapToDouble(Double::doubleValue).sum();
      if (percent
          >= Math.round(100 * (setup.threshold() + BAND) * setup.seats()) + 100L * spareSeats) {
        return ballot.acknowledged;
      }
    }
    return FaultSpan.NEVER;
  }
}
