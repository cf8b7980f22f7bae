package repmesh.core.policy;

import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.bytes.Hash;
import repmesh.core.decision.state.Block;
import repmesh.core.log.entry.Prefix;
import repmesh.core.time.Doubt;

/**
 * What is in force. Immutable.
 *
 * @param entries in the order of their prefixes
 * @param outcomes in the order of their dates
 * @param misusedKeys the names of keys that have signed so many changes for a day that all are void
 * @param tag differs if the entries do
 */
public record PolicyView(
    List<InForce> entries, List<InForce> outcomes, List<String> misusedKeys, Hash tag) {
  public static final PolicyView EMPTY = of(new PolicySet(), PolicyKeys.NONE, 0);

  /**
   * An allow, a deny or an outcome, with the names of its author and of all who signed.
   *
   * @param firstSigners who signed it before any renewal
   * @param untilMillis the change's end, by the reading of the time that keeps it longer
   */
  public record InForce(
      Prefix prefix,
      PolicyChange change,
      String author,
      List<String> signers,
      List<String> firstSigners,
      long untilMillis,
      boolean mayHaveEnded) {
    public boolean allows() {
      return change.kind().equals(PolicyChange.ALLOW);
    }

    /** For an operator. */
    public String sentence() {
      return "The key %s %s %s %s%s."
          .formatted(
              author,
              allows() ? "allowed" : "denied",
              prefix,
              untilMillis == PolicyChange.FOR_GOOD
                  ? "for good"
                  : "until " + Instant.ofEpochMilli(untilMillis),
              change.note().isEmpty() ? "" : " (" + change.note() + ")");
    }
  }

  static PolicyView of(PolicySet set, PolicyKeys keys, long nowMillis) {
    return of(set, keys, nowMillis, Doubt.NONE);
  }

  static PolicyView of(PolicySet set, PolicyKeys keys, long nowMillis, Doubt doubt) {
    var entries = new ArrayList<InForce>();
    var outcomes = new ArrayList<InForce>();
    var misused = new TreeSet<String>();
    for (SignedChange signed : set.all()) {
      PolicyChange change = signed.change();
      long untilMillis =
          change.untilMillis() == PolicyChange.FOR_GOOD
                  || change.kind().equals(PolicyChange.OUTCOME)
              ? change.untilMillis()
              : doubt.latestEndMillis(change.placeMillis(), change.untilMillis());
      if (set.isVoid(change)) {
        misused.add(keys.nameOf(change.author()));
      } else if (set.isInForce(change, nowMillis - (untilMillis - change.untilMillis()))
          && set.isNewestCopy(change)) {
        (change.kind().equals(PolicyChange.OUTCOME) ? outcomes : entries)
            .add(
                new InForce(
                    Prefix.parseAnyLength(change.subject()),
                    change,
                    keys.nameOf(change.author()),
                    signed.signers().stream().map(keys::nameOf).toList(),
                    keys.firstSignersOf(signed),
                    untilMillis,
                    doubt.mayHaveEnded(change.placeMillis(), untilMillis, nowMillis)));
      }
    }
    entries.sort(
        Comparator.comparing(InForce::prefix)
            .thenComparingLong(entry -> entry.change.placeMillis()));
    outcomes.sort(
        Comparator.<InForce>comparingLong(entry -> entry.change.placeMillis())
            .thenComparing(InForce::prefix));
    byte[] all =
        ByteWriter.encode(out ->
            entries.forEach(entry -> {
              entry.change.write(out);
              if (entry.mayHaveEnded || entry.untilMillis != entry.change.untilMillis()) {
                out.number(entry.untilMillis);
                out.flag(entry.mayHaveEnded);
              }
            }));
    return new PolicyView(
        List.copyOf(entries), List.copyOf(outcomes), List.copyOf(misused), Hash.of(all));
  }

  public List<Prefix> allowed() {
    return entries.stream().filter(InForce::allows).map(InForce::prefix).toList();
  }

  public List<Prefix> perhapsEnded() {
    return entries.stream().filter(InForce::mayHaveEnded).map(InForce::prefix).toList();
  }

  /** One for each denied prefix, for as long as any entry denies it, whatever is allowed. */
  public SortedMap<Prefix, Block> denied() {
    var denied = new TreeMap<Prefix, Block>();
    for (InForce entry : entries) {
      if (!entry.allows()) {
        denied.merge(
            entry.prefix,
            new Block(entry.prefix, entry.change.placeMillis(), entry.untilMillis),
            (one, other) -> one.untilMillis() >= other.untilMillis() ? one : other);
      }
    }
    return denied;
  }

  /** The entries that hold for all of the prefix. */
  public List<InForce> around(Prefix prefix) {
    return entries.stream().filter(entry -> entry.prefix.contains(prefix)).toList();
  }

  /** In sentences for an operator. */
  public List<String> warnings() {
    return misusedKeys.stream()
        .map(
            "The policy key %s has signed far more changes than it may for one day, so they are all void. It may be stolen: take it out of the roster."
                ::formatted)
        .toList();
  }
}
