package repmesh.core.policy;

import static repmesh.core.host.Timing.NEVER;
import static repmesh.core.policy.PolicyChange.LIFT;
import static repmesh.core.policy.PolicyChange.PAUSE;
import static repmesh.core.policy.PolicyChange.PROMOTE;

import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import repmesh.core.bytes.ByteReader;
import repmesh.core.log.entry.Prefix;
import repmesh.core.policy.PolicyView.InForce;

/**
 * The pauses, lifts and promotions that are in force. They act only on what is enforced and listed.
 *
 * @param entries in the order of their dates
 * @param pausedSinceMillis the start of the pause, or {@link Long#MAX_VALUE}
 * @param promotedSites how many sites a promotion asks for, or 0
 * @param liftsByPrefix the date of each prefix's newest lift
 */
public record Interventions(
    List<InForce> entries,
    long pausedSinceMillis,
    int promotedSites,
    long promotedMillis,
    Map<Prefix, Long> liftsByPrefix,
    List<Span> liftsOfAll) {
  public static final Interventions NONE = of(List.of(), new PolicySet());
  public static final long ON_CALL_PAUSE_MILLIS = 30 * 60_000;
  public static final long LONGEST_PROMOTION_MILLIS = 2 * 3_600_000;

  /** How the subject of a lift of every prefix begins. */
  public static final String SINCE = "since ";

  private static final Pattern CONTINUES = Pattern.compile("from (\\d{1,17})(?: .*)?");

  /** The times of the quorums that a lift ends, with both ends. */
  public record Span(long fromMillis, long toMillis) {
    public boolean has(long millis) {
      return millis != NEVER && fromMillis <= millis && millis <= toMillis;
    }
  }

  static Interventions of(List<InForce> entries, PolicySet set) {
    long pausedMillis = Long.MAX_VALUE;
    int sites = 0;
    long promotedMillis = NEVER;
    var byPrefix = new TreeMap<Prefix, Long>();
    var ofAll = new ArrayList<Span>();
    for (InForce entry : entries) {
      PolicyChange change = entry.change();
      if (change.kind().equals(PAUSE)) {
        pausedMillis = Math.min(pausedMillis, startOfPause(change, set));
      } else if (change.kind().equals(PROMOTE)) {
        sites = Integer.parseInt(change.subject().replace(" sites", ""));
        promotedMillis = change.placeMillis();
      } else if (change.subject().startsWith(SINCE)) {
        ofAll.add(new Span(sinceMillis(change.subject()), change.placeMillis()));
      } else {
        byPrefix.put(entry.prefix(), change.placeMillis());
      }
    }
    return new Interventions(
        List.copyOf(entries), pausedMillis, sites, promotedMillis, byPrefix, List.copyOf(ofAll));
  }

  /** Throws {@code MalformedException} for one that no keys may sign. */
  static void check(
      String kind, String subject, boolean onCall, long timeMillis, long untilMillis) {
    long lastsMillis = untilMillis - timeMillis;
    if (kind.equals(PAUSE)) {
      ByteReader.require(subject.equals(PolicyChange.ALL_SITES), "a pause's subject is *");
      ByteReader.require(
          lastsMillis <= (onCall ? ON_CALL_PAUSE_MILLIS : PolicyChange.DAY_MILLIS),
          "a pause lasts a day at most, and 30 minutes with one key");
    } else if (kind.equals(PROMOTE)) {
      ByteReader.require(
          subject.matches("([3-9]|[1-9][0-9]{1,4}) sites"), "a promotion is for 3 sites or more");
      ByteReader.require(
          lastsMillis <= LONGEST_PROMOTION_MILLIS, "a promotion lasts two hours at most");
    } else if (kind.equals(LIFT) && subject.startsWith(SINCE)) {
      ByteReader.require(sinceMillis(subject) <= timeMillis, "a lift is of the past");
    } else if (kind.equals(LIFT)) {
      Prefix prefix = Prefix.parse(subject);
      ByteReader.require(prefix.toString().equals(subject), "write the prefix as " + prefix);
    }
  }

  public boolean isPaused() {
    return pausedSinceMillis != Long.MAX_VALUE;
  }

  /** Whether a lift ends what a verdict of that time caused. */
  public boolean lifts(Prefix prefix, long millis) {
    return dateOfLift(prefix, millis) != NEVER;
  }

  /** The date of the last lift that covers that time, or NEVER. */
  public long dateOfLift(Prefix prefix, long millis) {
    long dateMillis = millis <= dateOfLift(prefix) ? dateOfLift(prefix) : NEVER;
    for (Span span : liftsOfAll) {
      dateMillis = Math.max(dateMillis, span.has(millis) ? span.toMillis : NEVER);
    }
    return dateMillis;
  }

  /** The date of the last lift that names the prefix, or NEVER. */
  public long dateOfLift(Prefix prefix) {
    return liftsByPrefix.getOrDefault(prefix, NEVER);
  }

  /** The same, or the date at which a block is said to have ended, if a lift in force has it. */
  public long liftedUntilMillis(Prefix prefix, long saidMillis) {
    long dateMillis = dateOfLift(prefix);
    for (Span span : liftsOfAll) {
      dateMillis = Math.max(dateMillis, span.toMillis == saidMillis ? saidMillis : NEVER);
    }
    return dateMillis;
  }

  /** Whether a lift of every prefix covers that time. */
  public boolean liftsAll(long millis) {
    for (Span span : liftsOfAll) {
      if (span.has(millis)) {
        return true;
      }
    }
    return false;
  }

  public boolean hasTheLiftsOf(Interventions other) {
    return liftsOfAll.equals(other.liftsOfAll) && liftsByPrefix.equals(other.liftsByPrefix);
  }

  /** Picks the prefixes on which the two have other lifts. */
  public Predicate<Prefix> liftsOtherwiseThan(Interventions other) {
    return liftsOfAll.equals(other.liftsOfAll)
        ? prefix -> dateOfLift(prefix) != other.dateOfLift(prefix)
        : _ -> true;
  }

  /** The lifts of that date that bear on the prefix. */
  public List<InForce> liftsOf(Prefix prefix, long dateMillis) {
    return ofKind(LIFT).stream()
        .filter(it -> it.change().placeMillis() == dateMillis)
        .filter(it -> it.prefix().equals(prefix) || it.change().subject().startsWith(SINCE))
        .toList();
  }

  public List<InForce> ofKind(String kind) {
    return entries.stream().filter(it -> it.change().kind().equals(kind)).toList();
  }

  /** What its author did, for an operator. */
  static String describe(PolicyChange change) {
    Instant at = Instant.ofEpochMilli(change.placeMillis());
    Instant until = Instant.ofEpochMilli(change.untilMillis());
    return switch (change.kind()) {
      case PAUSE ->
          "paused new blocks from %s until %s"
              .formatted(Instant.ofEpochMilli(statedStartMillis(change)), until);
      case PROMOTE -> "promoted what %s accuse until %s".formatted(change.subject(), until);
      default ->
          (change.subject().startsWith(SINCE) ? "lifted all blocks %s, at %s" : "lifted %s at %s")
              .formatted(change.subject(), at);
    };
  }

  /** A pause that begins within another continues it, so that what was paused stays so. */
  static long startOfPause(PolicyChange pause, PolicySet set) {
    long startMillis = statedStartMillis(pause);
    var others = new ArrayList<>(set.rivalsOf(pause));
    others.sort(Comparator.comparingLong(PolicyChange::placeMillis).reversed());
    for (PolicyChange other : others) {
      if (other.kind().equals(PAUSE) && set.heldAt(other, startMillis)) {
        startMillis = Math.min(startMillis, statedStartMillis(other));
      }
    }
    return startMillis;
  }

  /**
   * The detail with which several keys say that their pause continues one of that start. The
   * earlier entry may be forgotten or voided first.
   */
  public static String detailOfPause(long startMillis, long dateMillis) {
    return startMillis < dateMillis ? "from " + startMillis : "";
  }

  private static long statedStartMillis(PolicyChange pause) {
    Matcher words = CONTINUES.matcher(pause.detail());
    return !pause.onCall() && words.matches()
        ? Math.min(pause.placeMillis(), Long.parseLong(words.group(1)))
        : pause.placeMillis();
  }

  private static long sinceMillis(String subject) {
    return PolicyChange.millisOf(subject.substring(SINCE.length()));
  }
}
