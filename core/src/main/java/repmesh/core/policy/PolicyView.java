package repmesh.core.policy;

import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.bytes.Hash;
import repmesh.core.decision.state.Block;
import repmesh.core.log.entry.Prefix;
import repmesh.core.time.Doubt;

/**
 * What is in force. Immutable.
 *
 * @param entries the allows and denies, in the order of their prefixes
 * @param outcomes in the order of their dates
 * @param misusedKeys the names of keys that have signed so many changes for a day that all are void
 * @param tag differs if the entries do
 */
public record PolicyView(
    List<InForce> entries,
    List<InForce> outcomes,
    Interventions interventions,
    List<String> misusedKeys,
    Hash tag) {
  public static final PolicyView EMPTY = of(new PolicySet(), PolicyKeys.NONE, 0);

  /**
   * An entry or an outcome, with the names of its author and of all who signed.
   *
   * @param prefix {@code ::/0} for an intervention that names none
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

    /** What it bears on. */
    public Stream<Prefix> networks() {
      return change.subject().contains("/")
          ? Stream.of(prefix)
          : Stream.of(prefix, Prefix.v4(0, 0));
    }

    /** For an operator. */
    public String sentence() {
      String note = change.note().isEmpty() ? "" : " (" + change.note() + ")";
      note += signers.size() > 1 ? ", signed by " + String.join(" and ", signers) : "";
      if (change.isIntervention()) {
        return "The key %s %s%s.".formatted(author, Interventions.describe(change), note);
      }
      return "The key %s %s %s %s%s."
          .formatted(
              author,
              allows() ? "allowed" : "denied",
              prefix,
              untilMillis == PolicyChange.FOR_GOOD
                  ? "for good"
                  : "until " + Instant.ofEpochMilli(untilMillis),
              note);
    }
  }

  static PolicyView of(PolicySet set, PolicyKeys keys, long nowMillis) {
    return of(set, keys, nowMillis, Doubt.NONE);
  }

  static PolicyView of(PolicySet set, PolicyKeys keys, long nowMillis, Doubt doubt) {
    var entries = new ArrayList<InForce>();
    var outcomes = new ArrayList<InForce>();
    var interventions = new ArrayList<InForce>();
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
        (change.kind().equals(PolicyChange.OUTCOME)
                ? outcomes
                : change.isIntervention() ? interventions : entries)
            .add(
                new InForce(
                    Prefix.parseAnyLength(
                        change.subject().contains("/") ? change.subject() : "::/0"),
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
    interventions.sort(Comparator.comparingLong(entry -> entry.change.placeMillis()));
    Interventions inForce = Interventions.of(interventions, set);
    byte[] all =
        ByteWriter.encode(out ->
            Stream.concat(entries.stream(), interventions.stream())
                .forEach(entry -> {
                  entry.change.write(out);
                  if (entry.change.kind().equals(PolicyChange.PAUSE)) {
                    out.number(inForce.pausedSinceMillis());
                  }
                  if (entry.mayHaveEnded || entry.untilMillis != entry.change.untilMillis()) {
                    out.number(entry.untilMillis);
                    out.flag(entry.mayHaveEnded);
                  }
                }));
    return new PolicyView(
        List.copyOf(entries), List.copyOf(outcomes), inForce, List.copyOf(misused), Hash.of(all));
  }

  public List<Prefix> allowed() {
    return entries.stream().filter(InForce::allows).map(InForce::prefix).toList();
  }

  public List<InForce> allButOutcomes() {
    return Stream.concat(entries.stream(), interventions.entries().stream()).toList();
  }

  /** A lift outlasts the blocks that it ends, so its own end puts nothing in doubt. */
  public List<Prefix> perhapsEnded() {
    return allButOutcomes().stream()
        .filter(it -> it.mayHaveEnded && !it.change.kind().equals(PolicyChange.LIFT))
        .flatMap(InForce::networks)
        .toList();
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
    var around = new ArrayList<InForce>();
    for (int bits = 0; bits <= prefix.length(); bits++) {
      Prefix wider = prefix.widenedTo(bits);
      for (int i = firstFrom(wider); i < entries.size() && wider.equals(entries.get(i).prefix); ) {
        around.add(entries.get(i++));
      }
    }
    return around;
  }

  private int firstFrom(Prefix prefix) {
    int low = 0;
    for (int high = entries.size(); low < high; ) {
      int middle = (low + high) >>> 1;
      if (entries.get(middle).prefix.compareTo(prefix) < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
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
