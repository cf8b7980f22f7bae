package repmesh.core.policy;

import java.nio.charset.StandardCharsets;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.bytes.Hash;
import repmesh.core.bytes.MalformedException;
import repmesh.core.credibility.LateOutcome;
import repmesh.core.evidence.Stance;
import repmesh.core.log.entry.Prefix;
import repmesh.core.roster.Key;

/**
 * One change of the policy, as it is signed.
 *
 * @param kind one of the constants, or that of a later version, which is kept and passed on
 * @param subject a prefix, unless its kind says otherwise
 * @param onCall whether its author signs alone. Such a removal ends only what that key has allowed
 *     alone
 * @param replacesUpToMillis it replaces the changes of its subject whose place is up to this time
 * @param detail of an outcome, {@code attack} or {@code benign} and two times. See also {@link
 *     Renewal}
 */
public record PolicyChange(
    String kind,
    String subject,
    Key author,
    boolean onCall,
    long timeMillis,
    long untilMillis,
    long replacesUpToMillis,
    String note,
    String detail) {
  public static final String ALLOW = "allow";
  public static final String DENY = "deny";

  /** Its subject may also be {@link #PAUSE} or {@link #PROMOTE}. */
  public static final String REMOVE = "remove";

  /** Blocks that begin after it are not enforced. Its subject is {@link #ALL_SITES}. */
  public static final String PAUSE = "pause";

  /** Ends blocks whose quorums are no newer. Its subject may also be {@code since TIME}. */
  public static final String LIFT = "lift";

  /** Turns the early tier on. Its subject is like {@code 3 sites}. */
  public static final String PROMOTE = "promote";

  /** No machine that was running at its time has been put back. Its subject is a site, or all. */
  public static final String VOUCH = "vouch";

  public static final String ALL_SITES = "*";
  public static final String OUTCOME = "outcome";

  /** The detail of an import's change, which replaces only those with its note. */
  public static final String OF_ITS_LIST = "(of its list only)";

  public static final long FOR_GOOD = ByteReader.MAX_NUMBER;
  public static final long DAY_MILLIS = 86_400_000;

  private static final int LONGEST_NOTE = 200;

  /** Controls, line breaks, and the marks that reverse what follows them. */
  private static final Pattern BREAKS_A_LINE =
      Pattern.compile("[\\p{Cc}\\p{Cs}\\x{2028}-\\x{202e}\\x{2066}-\\x{2069}]");

  /** Throws {@code MalformedException} for what no keys may sign. */
  public PolicyChange {
    ByteReader.require(kind.matches("[a-z_]{1,32}"), "a kind is a word, such as allow");
    ByteReader.require(
        subject.matches("[ -~]{1,255}") && detail.matches("[ -~]{0,255}"),
        "a subject or a detail is at most 255 printable ASCII characters");
    ByteReader.require(
        note.length() <= LONGEST_NOTE && !BREAKS_A_LINE.matcher(note).find(),
        "a note is one line of at most 200 characters");
    ByteReader.require(
        0 <= replacesUpToMillis && replacesUpToMillis < timeMillis,
        "a change replaces only what is older");
    ByteReader.require(
        timeMillis < untilMillis && untilMillis <= FOR_GOOD, "a change ends after it is made");
    Interventions.check(kind, subject, onCall, timeMillis, untilMillis);
    if (isAboutAPrefix(kind, subject)) {
      Prefix prefix = Prefix.parseAnyLength(subject);
      ByteReader.require(prefix.toString().equals(subject), "write the prefix as " + prefix);
      ByteReader.require(
          prefix.isReportable() || !kind.equals(DENY),
          "nothing wider than an IPv4 /16 or an IPv6 /32 can be denied");
      ByteReader.require(
          prefix.isReportable() || !onCall,
          "one key alone allows nothing wider than an IPv4 /16 or an IPv6 /32");
    }
    if (kind.equals(OUTCOME) && !onCall) {
      ByteReader.require(replacesUpToMillis == 0, "an outcome replaces nothing");
      ByteReader.require(
          untilMillis - timeMillis <= LateOutcome.LIFE_MILLIS, "an outcome counts for 30 days");
      var _ = outcome(subject, detail, untilMillis);
    }
    if (onCall) {
      ByteReader.require(
          kind.equals(REMOVE) || (Set.of(ALLOW, PAUSE).contains(kind) && replacesUpToMillis == 0),
          "one key alone can only allow or pause, and take that back");
      ByteReader.require(
          untilMillis - timeMillis <= DAY_MILLIS, "one key alone allows for a day at most");
    }
  }

  /** The detail of an outcome. */
  public static String detailOf(boolean attack, Instant from, Instant to) {
    return "%s %s %s"
        .formatted(
            attack ? "attack" : "benign",
            from.truncatedTo(ChronoUnit.MILLIS),
            to.truncatedTo(ChronoUnit.MILLIS));
  }

  /** Only for that kind. It is dated by its end, which a renewal keeps. */
  public LateOutcome outcome() {
    return outcome(subject, detail, untilMillis);
  }

  private static LateOutcome outcome(String subject, String detail, long untilMillis) {
    Prefix prefix = Prefix.parse(subject);
    ByteReader.require(prefix.toString().equals(subject), "write the prefix as " + prefix);
    String[] words = detail.split(" ", 4);
    ByteReader.require(
        words.length >= 3 && Set.of("attack", "benign").contains(words[0]),
        "an outcome's detail is attack or benign, and two times");
    var outcome =
        new LateOutcome(
            prefix,
            words[0].equals("attack") ? Stance.ATTACK : Stance.CLEAR,
            millisOf(words[1]),
            millisOf(words[2]),
            untilMillis - LateOutcome.LIFE_MILLIS,
            true);
    ByteReader.require(
        0 <= outcome.fromMillis()
            && outcome.fromMillis() <= outcome.toMillis()
            && outcome.toMillis() <= outcome.datedMillis(),
        "an outcome is of a stretch of the past");
    ByteReader.require(
        outcome.datedMillis() - outcome.fromMillis() < LateOutcome.LIFE_MILLIS + DAY_MILLIS,
        "an outcome goes back 30 whole days at most");
    return outcome;
  }

  static long millisOf(String time) {
    try {
      return Instant.parse(time).toEpochMilli();
    } catch (DateTimeException | ArithmeticException _) {
      throw new MalformedException("a time is like 2027-01-08T14:00:00Z");
    }
  }

  /** Null unless it allows, denies or removes a prefix. */
  public @Nullable Prefix prefix() {
    return isAboutAPrefix(kind, subject) ? Prefix.parseAnyLength(subject) : null;
  }

  /** It leaves out the signatures, so more of them do not make another change. */
  public Hash id() {
    return Hash.of(ByteWriter.encode(this::write));
  }

  /** Its place in the order of changes: its date, or for a renewal that of its entry. */
  public long placeMillis() {
    if (kind.equals(OUTCOME)) {
      return untilMillis - LateOutcome.LIFE_MILLIS;
    }
    Renewal renewal = Renewal.of(this);
    return renewal == null ? timeMillis : renewal.placeMillis();
  }

  public boolean isRenewal() {
    return Renewal.of(this) != null;
  }

  /** Of a change of its topic. One key alone ends only what it has signed alone. */
  boolean mayReplace(PolicyChange other) {
    if (onCall) {
      return other.onCall && author.equals(other.author);
    }
    return !detail.startsWith(OF_ITS_LIST) || (!other.onCall && note.equals(other.note));
  }

  /** Of a change of its topic: whether it may also replace all that the other does. */
  boolean reachesAsFarAs(PolicyChange other) {
    return mayReplace(other)
        && (!detail.startsWith(OF_ITS_LIST)
            || other.detail.startsWith(OF_ITS_LIST)
            || other.replacesUpToMillis == 0);
  }

  /** Of a change of its topic. */
  boolean replaces(PolicyChange other) {
    return replacesUpToMillis > 0 && mayReplace(other) && other.placeMillis() <= replacesUpToMillis;
  }

  /** Of a change of its slot: whether the two are one entry, as a renewal and its original are. */
  boolean isCopyOf(PolicyChange other) {
    return equals(other)
        || (!onCall
            && !other.onCall
            && kind.equals(other.kind)
            && untilMillis == other.untilMillis
            && replacesUpToMillis == other.replacesUpToMillis
            && note.equals(other.note)
            && placeMillis() == other.placeMillis());
  }

  /** What takes room in the policy: a topic, or one outcome however often it is renewed. */
  String slot() {
    if (!kind.equals(OUTCOME)) {
      return topic();
    }
    return topic() + " " + untilMillis + " " + outcomeWords();
  }

  /** An outcome's detail, without what a renewal adds. */
  String outcomeWords() {
    return String.join(" ", List.of(detail.split(" ", 4)).subList(0, 3));
  }

  public boolean isIntervention() {
    return kind.equals(LIFT) || isFleetWide(topic());
  }

  /** A full policy must not keep out what the runbook needs. */
  boolean isForAnEmergency() {
    return kind.equals(VOUCH) || isIntervention() || (kind.equals(ALLOW) && subject.endsWith("/0"));
  }

  /** Whether a change of its topic can end an entry. */
  boolean hasRemovableTopic() {
    return isAboutAPrefix(kind, subject) || isFleetWide(topic());
  }

  boolean vouchesFor(String site) {
    return kind.equals(VOUCH) && (subject.equals(ALL_SITES) || subject.equals(site));
  }

  /** Only changes of one topic replace each other. */
  public String topic() {
    if (isFleetWide(kind)) {
      return kind;
    }
    return kind.equals(REMOVE) || isAboutAPrefix(kind, subject) ? subject : kind + " " + subject;
  }

  static PolicyChange read(ByteReader in) {
    return new PolicyChange(
        in.text(),
        in.text(),
        Key.read(in),
        in.flag(),
        in.number(),
        in.number(),
        in.number(),
        new String(in.raw(in.upTo(4 * LONGEST_NOTE)), StandardCharsets.UTF_8),
        in.text());
  }

  void write(ByteWriter out) {
    out.text(kind);
    out.text(subject);
    author.write(out);
    out.flag(onCall);
    out.number(timeMillis);
    out.number(untilMillis);
    out.number(replacesUpToMillis);
    out.text(note);
    out.text(detail);
  }

  private static boolean isAboutAPrefix(String kind, String subject) {
    return kind.equals(ALLOW)
        || kind.equals(DENY)
        || (kind.equals(REMOVE) && !isFleetWide(subject));
  }

  private static boolean isFleetWide(String kind) {
    return kind.equals(PAUSE) || kind.equals(PROMOTE);
  }
}
