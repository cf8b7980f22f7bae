package repmesh.core.explain;

import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import repmesh.core.decision.state.Allowlist;
import repmesh.core.decision.state.Block;
import repmesh.core.decision.state.Decision;
import repmesh.core.decision.state.State;
import repmesh.core.host.Timing;
import repmesh.core.log.entry.Prefix;
import repmesh.core.roster.Rules;
import repmesh.core.status.Condition;

/**
 * What a node has on record for one prefix at an earlier time.
 *
 * @param condition the node's then, or syncing if it has no record of that time
 * @param enforced the prefixes around it that were blocked or limited. Only a fresh node knew all
 * @param listed the allows and denies that overlapped it
 * @param mayBeWatched the prefixes around it, of each length at which anything was watched
 */
public record PastState(
    long atMillis,
    Condition condition,
    Rules rules,
    List<Enforced> enforced,
    List<Rule> listed,
    List<Prefix> mayBeWatched) {
  /** With no watch on record. */
  public PastState(
      long atMillis, Condition condition, Rules rules, List<Enforced> enforced, List<Rule> listed) {
    this(atMillis, condition, rules, enforced, listed, List.of());
  }

  /** Its block is null unless it rested on a quorum. */
  public record Enforced(Prefix prefix, State state, @Nullable Block block) {}

  /** An allow, a deny or an intervention, and in words whose it was. */
  public record Rule(Prefix network, boolean allows, String sentence, boolean isIntervention) {
    public static final Comparator<Rule> ORDER =
        Comparator.comparing(Rule::network).thenComparing(Rule::sentence);

    public Rule(Prefix network, boolean allows, String sentence) {
      this(network, allows, sentence, false);
    }
  }

  /** The same, to be explained by the verdicts on that prefix, though it was not enforced. */
  public PastState about(Prefix prefix) {
    return new PastState(
        atMillis, condition, rules, List.of(new Enforced(prefix, State.NONE, null)), listed);
  }

  /** As {@link Subject#of} would have had it, but with no tallies. */
  Subject subject(Question question) {
    Prefix asked = question.asked();
    Predicate<Prefix> matters =
        prefix -> question.exact() ? prefix.equals(asked) : prefix.contains(asked);
    Enforced best =
        enforced.stream()
            .filter(it -> matters.test(it.prefix))
            .max(
                Comparator.<Enforced>comparingInt(it -> Subject.RANKS.indexOf(it.state))
                    .thenComparingInt(it -> it.prefix.length()))
            .orElse(new Enforced(asked, State.NONE, null));
    var others = new TreeMap<Prefix, State>();
    enforced.forEach(it -> others.put(it.prefix, it.state));
    others.remove(best.prefix);
    boolean isAllowed =
        new Allowlist(listed.stream().filter(Rule::allows).map(Rule::network).toList())
            .covers(asked);
    boolean isNoBlock = List.of(State.NONE, State.LIMIT, State.PAUSED).contains(best.state);
    boolean isDenied =
        listed.stream()
            .filter(it -> !it.allows && !it.isIntervention && it.network.contains(asked))
            .anyMatch(it -> isNoBlock || matters.test(it.network));
    return new Subject(
        asked,
        isAllowed ? State.ALLOWED : isDenied ? State.DENIED : best.state,
        new Decision(best.prefix, best.state, 0, 0, 0),
        false,
        best.block,
        null,
        null,
        others);
  }

  /** The accusations behind a block that held then. Its recorded quorum may be a later one. */
  Criteria accusing(Block block, Rules blockRules, long recordedMillis, long earlierMillis) {
    long lifeMillis = blockRules.lifeMillis();
    long quorumMillis = recordedMillis;
    if (quorumMillis > atMillis) {
      boolean heldByItsFirst = atMillis < block.sinceMillis() + blockRules.holdMillis();
      quorumMillis = (heldByItsFirst ? block.sinceMillis() : atMillis) - lifeMillis + 1;
    }
    return new Criteria(
        block.prefix(),
        true,
        quorumMillis - earlierMillis,
        quorumMillis,
        Math.min(quorumMillis + lifeMillis - 1, atMillis + Timing.SPREAD_MILLIS));
  }
}
