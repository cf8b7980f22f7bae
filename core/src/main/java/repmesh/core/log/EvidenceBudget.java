package repmesh.core.log;

import java.util.OptionalLong;
import repmesh.core.bytes.MalformedException;
import repmesh.core.roster.Roster;
import repmesh.core.roster.Rules;

/**
 * The memory that each node has for evidence, as the roster states it, and the quota that follows.
 * It holds all that f liars can write within that quota, beside the other seats' usual load.
 */
public final class EvidenceBudget {
  public static final String SETTING = "evidence_mib";
  public static final long MOST_MIB = 1 << 20;

  /** A verdict names its page in 25 bits. The rest are for those that come while some are freed. */
  public static final int MOST_PAGES = 7 << 22;

  /** Whatever the life, a share holds what the quota gives in so long. */
  public static final long LEAST_KEPT_MILLIS = keptMillis(new Rules(0, 0, 0));

  /** The numbers also last if all nodes are set to this gap between pages. */
  private static final long SHORT_GAP_MILLIS = 250;

  /** A seat can then still post its largest request. */
  private static final int LEAST_QUOTA_PER_SECOND = 50;

  public static final int USUAL_PER_SECOND = 150;
  private static final long USUAL_PREFIXES = 2_400_000;

  /** What a machine of 1 GiB has. */
  private static final long LEAST_DEFAULT_BYTES = 512L << 20;

  /** What one of 32 GiB has. */
  private static final long MOST_DEFAULT_BYTES = 17L << 30;

  /** For verdicts that have expired or are not sealed, and for the posts on their way. */
  private static final int SPARE_ONE_IN = 12;

  private static final int EVIDENCE_PER_CONFIRMATION_BYTE = 5;

  /** Any seat of a calm mesh can then post its largest request. */
  private static final long LEAST_CONFIRMATION_BYTES = 24L << 20;

  // What the evidence takes. Only a prefix with enough verdicts to be news has a record.
  private static final int VERDICT_BYTES = 4;
  private static final int PAGE_BYTES = 8;
  private static final int PREFIX_BYTES = 20;
  private static final int RECORD_BYTES = 80;
  private static final int WATCH_BYTES = 64;

  private final Roster roster;
  private final long keptMillis;
  private final long bytes;
  private final boolean isStated;
  private final int quotaPerSecond;

  /** No node starts on a bad value, and a running one goes by the default. */
  public EvidenceBudget(Roster roster) {
    this.roster = roster;
    long lifeMillis =
        stated("verdict_life_seconds", Integer.MAX_VALUE).orElse(Rules.DEFAULT.lifeMillis() / 1_000)
            * 1_000;
    keptMillis = keptMillis(new Rules(0, lifeMillis, 0));
    Allowance widest = Allowance.toWrite(roster, 0);
    int mostQuota =
        (int) Math.round(1_000 / Math.max(widest.quotaEntryMillis(), widest.rateEntryMillis()));
    OptionalLong mib = stated(SETTING, MOST_MIB);
    isStated = mib.isPresent();
    long wanted = isStated ? mib.getAsLong() << 20 : defaultBytes(mostQuota);
    bytes = Math.max(wanted, bytesFor(LEAST_QUOTA_PER_SECOND, keptMillis));
    int least = LEAST_QUOTA_PER_SECOND;
    for (int most = mostQuota; least < most; ) {
      int middle = (least + most + 1) >>> 1;
      if (bytesFor(middle, keptMillis) <= bytes) {
        least = middle;
      } else {
        most = middle - 1;
      }
    }
    quotaPerSecond = least;
  }

  @SuppressWarnings("ReferenceEquality") // The roster in force is one object.
  public boolean isOf(Roster inForce) {
    return roster == inForce;
  }

  /** What each node must have. It is more than the roster states, if that is too little for any. */
  public long bytes() {
    return bytes;
  }

  /** What confirmations and their scores may take at each node, beside {@link #bytes}. */
  public long confirmationBytes() {
    return Math.max(
        LEAST_CONFIRMATION_BYTES, bytesToFill(Long.MAX_VALUE) / EVIDENCE_PER_CONFIRMATION_BYTE);
  }

  /**
   * What posts may fill, at a node with so much room. Seats that are too few for a liar need almost
   * none, so unless the roster states the memory they may use the least default.
   */
  public long bytesToFill(long roomBytes) {
    return isStated ? bytes : Math.max(bytes, Math.min(roomBytes, LEAST_DEFAULT_BYTES));
  }

  /** Whether the evidence can number all the pages that the seats may sign while it keeps them. */
  public boolean numbersAllPages() {
    // The margin is for the burst that a seat may have saved up.
    return pagesIn(keptMillis + 30_000, SHORT_GAP_MILLIS) <= MOST_PAGES;
  }

  public int quotaPerSecond() {
    return quotaPerSecond;
  }

  public Allowance allowanceOf(int reporter) {
    return allowanceOf(reporter, roster);
  }

  /** What an author keeps to while this roster is in force. The newest may have more seats. */
  public Allowance allowanceOf(int reporter, Roster newest) {
    return Allowance.toWrite(newest, reporter).withQuotaUpTo(quotaPerSecond);
  }

  /** A reporter that keeps to its allowance has no more verdicts than this that still matter. */
  public long shareOf(int reporter) {
    return allowanceOf(reporter).mostEntriesIn(keptMillis);
  }

  /**
   * Whoever gives it, and whatever others say of its prefix: one liar's vote can turn honest ones
   * into a watch. That is dearest where the fewest verdicts make one.
   */
  public int mostBytesPerVerdict() {
    int forWatch = Math.max(3, Math.ceilDiv(roster.seatCount(), 100));
    int forRecord = Math.min(forWatch, Math.ceilDiv(roster.seatCount(), 5));
    return VERDICT_BYTES
        + Math.max(
            Math.max(PREFIX_BYTES, Math.ceilDiv(PREFIX_BYTES + RECORD_BYTES, forRecord)),
            Math.ceilDiv(PREFIX_BYTES + RECORD_BYTES + WATCH_BYTES, forWatch));
  }

  /** What one verdict from every seat may take. */
  public long mostBytesOfEachSeat() {
    return (long) roster.listed().size() * mostBytesPerVerdict();
  }

  /** The verdicts of all seats but f, at the usual rate. */
  public long usualVerdicts() {
    return usualVerdicts(quotaPerSecond, keptMillis);
  }

  private long usualVerdicts(int quota, long millis) {
    return millis * (roster.listed().size() - liars()) * Math.min(quota, USUAL_PER_SECOND) / 1_000;
  }

  private long defaultBytes(int mostQuota) {
    long usualMillis = keptMillis(Rules.DEFAULT);
    long ample = bytesFor((int) Allowance.LEAST_QUOTA_PER_SECOND, usualMillis);
    return Math.min(
        Math.clamp(ample, LEAST_DEFAULT_BYTES, MOST_DEFAULT_BYTES),
        bytesFor(mostQuota, keptMillis));
  }

  private long bytesFor(int quota, long millis) {
    Allowance allowance = Allowance.toWrite(roster, 0).withQuotaUpTo(quota);
    long flood = liars() * allowance.mostEntriesIn(millis);
    long usual = usualVerdicts(quota, millis);
    return (flood + (flood + usual) / SPARE_ONE_IN) * mostBytesPerVerdict()
        + pagesIn(millis, Long.MAX_VALUE) * PAGE_BYTES
        + Math.min(
            usual * mostBytesPerVerdict(),
            usual * VERDICT_BYTES + USUAL_PREFIXES * (PREFIX_BYTES + RECORD_BYTES + WATCH_BYTES));
  }

  /** Liars sign as many as readers admit, and their guests half as many again. */
  private long pagesIn(long millis, long mostGapMillis) {
    Allowance allowance = Allowance.toWrite(roster, 0);
    return (long) (1.5 * liars() * millis / allowance.pageMillis())
        + (roster.listed().size() - liars())
            * millis
            / Math.min(mostGapMillis, allowance.pageGapMillis());
  }

  private int liars() {
    return Roster.liarsAmong(roster.listed().size());
  }

  /** Verdicts are dropped a minute at a time. */
  public static long keptMillis(Rules rules) {
    return rules.memoryMillis() + 60_000;
  }

  private OptionalLong stated(String name, long most) {
    try {
      return roster.wholeSetting(name, most);
    } catch (MalformedException _) {
      return OptionalLong.empty();
    }
  }
}
