package repmesh.core.legacy;

import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.ByteReader;
import repmesh.core.roster.Reporter;

/**
 * The ledgers of an upgraded folder. Debts are in 1,024ths of an error.
 *
 * @param minute in which they were saved
 * @param charges by seat, what single confirmers held against it
 */
public record LegacyDebts(
    List<LegacyAccount> verdicts,
    List<LegacyAccount> confirmations,
    int minute,
    List<Integer> charges) {
  private static final int OPEN_MINUTES = 11;

  /** What closed minutes left to a seat, and its claims in each minute since. */
  public record LegacyAccount(int seat, int closed, List<LegacyMinute> minutes) {}

  /** The claims of one minute. */
  public record LegacyMinute(int wrong, int right) {}

  /** Null if the folder has none, or its node had never caught up. */
  public static @Nullable LegacyDebts in(LegacyValues values) {
    ByteReader in = values.open("trust");
    if (in == null || !in.flag()) {
      return null;
    }
    // The forkers, whom their proofs name too.
    var _ = in.list(Reporter.LIMIT, ByteReader::number);
    return new LegacyDebts(
        readLedger(in), readLedger(in), in.integer(), in.list(Reporter.LIMIT, ByteReader::integer));
  }

  private static List<LegacyAccount> readLedger(ByteReader in) {
    var _ = in.number();
    return in.list(Reporter.LIMIT, LegacyDebts::readAccount);
  }

  private static LegacyAccount readAccount(ByteReader in) {
    int seat = Reporter.readNumber(in);
    int closed = in.integer();
    // A guest's dues, which are not certified.
    var _ = in.number();
    return new LegacyAccount(
        seat,
        closed,
        IntStream.range(0, OPEN_MINUTES)
            .mapToObj(_ -> new LegacyMinute(in.integer(), in.integer()))
            .toList());
  }
}
