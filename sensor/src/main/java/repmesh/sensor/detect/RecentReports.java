package repmesh.sensor.detect;

import static java.util.Objects.requireNonNull;
import static repmesh.sensor.detect.SensorSalt.SALT;

import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.MalformedException;
import repmesh.core.decision.state.Allowlist;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.table.SaltedMap;
import repmesh.sensor.detect.Detection.Subject;

/** What the sensor has said lately, so that an attack that goes on is not told for every packet. */
final class RecentReports {
  /** Half a verdict's life, so that a verdict on a lasting attack never lapses. */
  private static final long RENEWAL_MILLIS = 300_000;

  private static final int LEAST_RISE = 5;

  /** Each prefix of a burst may be accused of two things. */
  static final int CAPACITY = 2 * Recent.PREFIXES;

  /** In place of a confidence: only an earlier run said it, so any finding is a rise. */
  private static final int UNKNOWN = -LEAST_RISE;

  private static final long NEVER = Long.MIN_VALUE;
  private static final String OPTIONS = "options ";
  private static final String REPORTER = "reporter ";

  /**
   * {@code earlierMillis} is when an earlier run said it. That can only bring a renewal forward.
   * {@code neededMillis} is that of the finding that was told, and {@code lastNeededMillis} that of
   * the newest, which bears the same verdict out.
   */
  private record Said(
      int confidence,
      long atMillis,
      long neededMillis,
      long lastNeededMillis,
      long earlierMillis) {}

  private final SequencedMap<Subject, Said> said = new SaltedMap<>(SALT);

  private final int capacity;
  private final Runnable overflowed;
  private final EndedBlocks ends;
  private Allowlist sparedEarlier = new Allowlist(List.of());

  /** Their name, and since when they hold. It is saved among the times. */
  private Map.@Nullable Entry<String, Long> options;

  /** The node's key, and since when it has had it. It is saved among the times too. */
  private Map.@Nullable Entry<String, Long> reporter;

  /** Of the newest finding in the replay that other options may have kept from being told. */
  private long untoldMillis;

  private boolean hasReplayed;
  private boolean hasRecalled;

  /** {@code overflowed} runs whenever something is forgotten before its renewal is due. */
  RecentReports(int capacity, EndedBlocks ends, Runnable overflowed) {
    this.ends = ends;
    this.capacity = capacity;
    this.overflowed = overflowed;
  }

  boolean isNews(Detection finding) {
    Said before = said.get(finding.subject());
    return before == null
        || finding.entry().confidence() >= before.confidence() + LEAST_RISE
        || finding.atMillis() - before.atMillis() >= RENEWAL_MILLIS
        || (reporter != null
            && liesBetween(before.atMillis(), reporter.getValue(), finding.atMillis()))
        || (finding.entry().kind() == Kind.ATTACK
            && liesBetween(
                before.neededMillis(),
                ends.toldSinceMillis(finding.entry().prefix()),
                finding.endedMillis()))
        // A record that is merely late is not as old as this, so a clock has been set back.
        || before.atMillis() - finding.atMillis() >= Tries.WINDOW_MILLIS;
  }

  private static boolean liesBetween(long beforeMillis, long millis, long afterMillis) {
    return beforeMillis < millis && millis <= afterMillis;
  }

  /** Traffic from then on bears out what was told. */
  long neededMillis(Subject subject, long ifUnknown) {
    Said last = said.get(subject);
    return last == null ? ifUnknown : last.lastNeededMillis();
  }

  boolean knows(Subject subject) {
    return said.containsKey(subject);
  }

  /** What the log shows from before a change of options may not have been found then. */
  void runWith(String present, long nowMillis) {
    String name = OPTIONS + Integer.toHexString(present.hashCode());
    if (options == null || !options.getKey().equals(name)) {
      options = Map.entry(name, options == null ? 0 : nowMillis);
    }
  }

  /**
   * What the node has signed with a key that it no longer has counts nowhere. An earlier run that
   * did not save its key may have had another. Tells whether the key is news.
   */
  boolean reportAs(String id, long nowMillis) {
    if (id.isEmpty() || (reporter != null && reporter.getKey().endsWith(id))) {
      return false;
    }
    reporter = Map.entry(REPORTER + id, reporter == null && !hasRecalled ? 0 : nowMillis);
    return true;
  }

  /** Notes the finding if it is news, and says whether it was. */
  boolean tell(Detection finding) {
    long neededMillis = finding.neededMillis();
    int confidence = finding.entry().confidence();
    if (!isNews(finding)) {
      Said told = requireNonNull(said.get(finding.subject()));
      if (confidence >= told.confidence && neededMillis > told.lastNeededMillis) {
        said.put(
            finding.subject(),
            new Said(
                told.confidence,
                told.atMillis,
                told.neededMillis,
                neededMillis,
                told.earlierMillis));
      }
      return false;
    }
    put(
        finding.subject(),
        new Said(confidence, finding.atMillis(), toldFromMillis(finding), neededMillis, NEVER));
    return true;
  }

  /** The end of an early block takes no evidence away, and must make it news only once. */
  private long toldFromMillis(Detection finding) {
    long sinceMillis = ends.toldSinceMillis(finding.entry().prefix());
    return Math.max(finding.neededMillis(), Math.min(sinceMillis, finding.endedMillis()));
  }

  /**
   * An earlier run had the finding, so it said so then or up to a renewal before. With no saved
   * time, only its first alarm is sure to have been told.
   */
  void assume(Detection finding) {
    Said known = said.get(finding.subject());
    boolean hadOtherOptions = options != null && finding.atMillis() <= options.getValue();
    if (known == null && (hadOtherOptions || overlaps(sparedEarlier, finding.subject()))) {
      untoldMillis = hadOtherOptions ? Math.max(untoldMillis, finding.atMillis()) : untoldMillis;
      return;
    }
    long earlierMillis = known == null ? NEVER : known.earlierMillis();
    Said before = known == null || known.confidence() == UNKNOWN ? null : known;
    long firstMillis = before == null ? finding.atMillis() : before.atMillis();
    long atMillis = earlierMillis == NEVER ? firstMillis : earlierMillis;
    // What was found before the last verdict says nothing about how sure that was.
    boolean isReplaced =
        before != null && before.atMillis() < atMillis && atMillis <= finding.atMillis();
    int confidence =
        Math.max(
            finding.entry().confidence(), before == null || isReplaced ? 0 : before.confidence());
    put(
        finding.subject(),
        new Said(
            confidence,
            Math.min(atMillis, finding.atMillis()),
            Math.min(atMillis, finding.neededMillis()),
            finding.neededMillis(),
            earlierMillis));
  }

  /** What comes now is weighed under the present options, even if it is older than this run. */
  void endReplay() {
    hasReplayed = true;
  }

  /** An earlier run may have had no findings there. */
  void recallSpared(Allowlist networks) {
    sparedEarlier = networks;
  }

  /** The accusations there were dropped before they went out. */
  void forget(Allowlist networks) {
    if (!networks.isEmpty()) {
      said.keySet()
          .removeIf(subject -> subject.kind() == Kind.ATTACK && overlaps(networks, subject));
    }
  }

  private static boolean overlaps(Allowlist networks, Subject subject) {
    return !networks.subtractFrom(subject.prefix()).equals(List.of(subject.prefix()));
  }

  void recall(Stream<Map.Entry<String, Long>> times) {
    times
        .filter(time -> time.getValue() != null)
        .sorted(Map.Entry.comparingByValue())
        .forEach(time -> {
          Subject subject = subject(time.getKey());
          if (subject != null) {
            hasRecalled = true;
            put(
                subject,
                new Said(
                    UNKNOWN, time.getValue(), time.getValue(), time.getValue(), time.getValue()));
          } else if (time.getKey().startsWith(OPTIONS)) {
            options = Map.Entry.copyOf(time);
          } else if (time.getKey().startsWith(REPORTER)) {
            reporter = Map.Entry.copyOf(time);
          }
        });
  }

  /** When each thing was said, as far as a later run can meet it again in the log. */
  Stream<Map.Entry<String, Long>> times(long nowMillis) {
    long oldestMillis = nowMillis - Tries.WINDOW_MILLIS - RENEWAL_MILLIS;
    return Stream.concat(
        Stream.concat(
            Stream.ofNullable(reporter),
            Stream.ofNullable(
                options != null && hasReplayed
                    ? Map.entry(options.getKey(), untoldMillis)
                    : options)),
        said.entrySet().stream()
            .filter(one -> one.getValue().atMillis() >= oldestMillis)
            .map(one -> Map.entry(name(one.getKey()), one.getValue().atMillis())));
  }

  private void put(Subject subject, Said last) {
    said.putLast(subject, last);
    if (said.size() > capacity
        && Math.abs(last.atMillis() - said.pollFirstEntry().getValue().atMillis())
            < RENEWAL_MILLIS) {
      overflowed.run();
    }
  }

  private static String name(Subject subject) {
    return subject.kind() + " " + subject.prefix() + " " + subject.category();
  }

  /** Null if the name is damaged, which costs no more than a late renewal. */
  private static @Nullable Subject subject(String name) {
    String[] words = name.split(" ", -1);
    try {
      return words.length == 3
          ? new Subject(Kind.valueOf(words[0]), Prefix.parse(words[1]), Category.valueOf(words[2]))
          : null;
    } catch (IllegalArgumentException | MalformedException _) {
      return null;
    }
  }
}
