package repmesh.core.certification;

import static repmesh.core.host.Timing.NEVER;

import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.credibility.CertifiedDebts;
import repmesh.core.credibility.DebtWeights;
import repmesh.core.evidence.Weights;
import repmesh.core.host.Disk;
import repmesh.core.log.entry.Prefix;
import repmesh.core.roster.Roster;
import repmesh.core.roster.Rules;

/**
 * What a conversion has saved beside the key of a version that had no certificates. The verdicts
 * may have expired, so this is the seat's evidence until the mesh has certified it.
 *
 * @param countedMillis that version had counted and scored all up to this time, or NEVER
 * @param debts the level of each account
 */
public record CarriedFindings(
    long countedMillis, List<Times> quorums, SortedMap<Integer, Integer> debts) {
  private static final String NAME = "carried-findings";
  private static final String STAND_IN = "carried-findings-stand-in";
  public static final CarriedFindings NONE = new CarriedFindings(NEVER, List.of(), new TreeMap<>());

  /** Those of a prefix's newest quorums, or NEVER. */
  public record Times(Prefix prefix, long attackMillis, long clearMillis) {}

  /** True even if there are none. */
  static boolean areIn(Disk history) {
    return history.load(NAME) != null;
  }

  static CarriedFindings in(Disk history) {
    byte[] saved = history.load(NAME);
    return saved == null ? NONE : ByteReader.decode(saved, CarriedFindings::read);
  }

  public void saveIn(Disk history) {
    history.save(NAME, ByteWriter.encode(this::write));
  }

  /** A seat that may have had more than is carried has forgotten. */
  public static void noteIn(Disk history, boolean areComplete) {
    if (history.load(SavedHistory.IS_COMPLETE) == null) {
      history.save(SavedHistory.IS_COMPLETE, new byte[] {(byte) (areComplete ? 1 : 0)});
    }
  }

  /** They are the merged heads', for a seat that had lost both folders before the merge. */
  public static void noteStandIn(Disk history) {
    history.save(STAND_IN, new byte[] {1});
  }

  static boolean standIn(Disk history) {
    return history.load(STAND_IN) != null;
  }

  /** As the debts make them. */
  public Weights weights(Roster roster, Rules rules) {
    var certified = new CertifiedDebts();
    stateIn(certified);
    return DebtWeights.of(certified, roster, rules, _ -> false, _ -> false);
  }

  /** In two minutes, since an estimate goes on only from one that has a later one. */
  void stateIn(CertifiedDebts certified) {
    debts.forEach((account, level) -> {
      certified.add(countedMillis - 2 * CertifiedDebts.MINUTE_MILLIS, account, level);
      certified.add(countedMillis - CertifiedDebts.MINUTE_MILLIS, account, level);
    });
  }

  public static CarriedFindings read(ByteReader in) {
    var findings =
        new CarriedFindings(
            in.number(),
            in.list(in.remaining(), it -> new Times(Prefix.read(it), it.number(), it.number())),
            new TreeMap<>());
    for (int left = in.upTo(in.remaining()); left > 0; left--) {
      findings.debts.put(in.integer(), in.integer());
    }
    return findings;
  }

  public void write(ByteWriter out) {
    out.number(countedMillis);
    out.list(
        quorums,
        (times, to) -> {
          times.prefix.write(to);
          to.number(times.attackMillis);
          to.number(times.clearMillis);
        });
    out.list(
        debts.entrySet(),
        (debt, to) -> {
          to.number(debt.getKey());
          to.number(debt.getValue());
        });
  }
}
