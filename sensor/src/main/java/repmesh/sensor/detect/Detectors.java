package repmesh.sensor.detect;

import static repmesh.sensor.detect.SensorSalt.SALT;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import repmesh.core.decision.state.Allowlist;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.table.SaltedMap;
import repmesh.sensor.detect.Detection.Strength;
import repmesh.sensor.detect.Detection.Subject;
import repmesh.sensor.read.Alert;
import repmesh.sensor.read.Flow;
import repmesh.sensor.read.Flow.Fate;
import repmesh.sensor.read.HalfSession;
import repmesh.sensor.read.LoginCopy;
import repmesh.sensor.read.Sighting;

/** Sightings in, entries out. For one thread. */
public final class Detectors {
  /** A record older than this is no news. */
  public static final long WINDOW_MILLIS = Tries.WINDOW_MILLIS;

  /** The most that forged packets can get. From 0.8 a node blocks a watched prefix by itself. */
  public static final int MOST_FORGEABLE_CONFIDENCE = 75;

  /** What makes a node block by itself. */
  private static final int HONEYPOT_CONFIDENCE = 95;

  private static final int MAX_CAUSE_CHARS = 4_096;

  private final Networks configured;
  private volatile Networks networks;
  private Consumer<String> overflows = _ -> {};
  private final Scans scans = new Scans(overflow("scans may be missed"));
  private final SynFloods synFloods = new SynFloods();
  private final DatagramFloods datagramFloods = new DatagramFloods();
  private final Guesses completedGuesses =
      Guesses.completed(overflow("password guessing may be missed"));
  private final Guesses claimedGuesses =
      Guesses.claimed(overflow("password guessing may be missed"));
  private final ServerAnswers serverAnswers = new ServerAnswers();
  private final EndedBlocks ends = new EndedBlocks();
  private final RecentReports told =
      new RecentReports(RecentReports.CAPACITY, ends, overflow("verdicts may be repeated early"));
  private boolean hasUnsavedTimes;
  private final UsedServices used =
      new UsedServices(
          () -> hasUnsavedTimes = true, overflow("forged packets may accuse a service in use"));
  private final SecondLook secondLook = new SecondLook();
  private final Suspicions suspicions = new Suspicions();
  private final UncheckedSources unchecked = new UncheckedSources();
  private final Vouching vouching;
  private final HoneypotSessions honeypotSessions;
  private final boolean knowsHome;
  private final Map<Subject, Detection> found = new SaltedMap<>(SALT);
  private boolean isRereading;

  private final LastFlows lastFlows = new LastFlows();
  private Cause.@Nullable Listener causes;

  // Of the record that is being weighed.
  private @Nullable Sighting current;
  private long lineNumber;
  private @Nullable String line;

  public Detectors(Networks networks) {
    configured = networks;
    this.networks = networks;
    vouching = new Vouching(networks.partners());
    honeypotSessions = new HoneypotSessions(networks.honeypots());
    knowsHome = !new Allowlist(Networks.PRIVATE).coversAll(networks.home());
  }

  /**
   * The partners in the fleet's policy, from any thread. They are not accused. Nor are they vouched
   * for, or a policy key could lift blocks and discredit their accusers.
   */
  public void spare(List<Prefix> partners) {
    networks = configured.withPartners(partners);
  }

  /** An earlier run spared those, so what the log shows of them may not have been told. */
  public void recallSpared(List<Prefix> partners) {
    told.recallSpared(new Allowlist(partners));
  }

  /** The verdicts on those networks were dropped, so the next is news. */
  public void forgetTold(Allowlist partners) {
    told.forget(partners);
  }

  /**
   * Whether an accusation that was made then, and still waits, rests on traffic from before a lift.
   */
  public boolean isLifted(Prefix prefix, Category category, long madeMillis) {
    return told.neededMillis(new Subject(Kind.ATTACK, prefix, category), madeMillis)
        < ends.liftedMillis(prefix);
  }

  /** Names the key of the node, or is empty. Under a new one, each attack that goes on is news. */
  public void reportAs(String reporter, long nowMillis) {
    hasUnsavedTimes |= told.reportAs(reporter, nowMillis);
  }

  /** Call it after {@link #recall}, and before the first record. */
  public void begin(int sampling, long nowMillis) {
    told.runWith(configured.describe() + sampling, nowMillis);
  }

  public UncheckedSources unchecked() {
    return unchecked;
  }

  public SecondLook secondLook() {
    return secondLook;
  }

  public EndedBlocks endedBlocks() {
    return ends;
  }

  public Suspicions suspicions() {
    return suspicions;
  }

  public Vouching vouching() {
    return vouching;
  }

  public void tellCauses(Cause.Listener listener) {
    causes = listener;
  }

  /** Takes a line for the operator each time that a full table forgets what still counts. */
  public void tellOverflows(Consumer<String> listener) {
    overflows = listener;
  }

  private Runnable overflow(String effect) {
    String note = "more prefixes are active than the sensor has room for, so " + effect;
    return () -> overflows.accept(note);
  }

  /** The sightings that follow are of this line of a log. */
  public void atLine(long number, String text) {
    lineNumber = number;
    line = text;
  }

  public void see(Sighting sighting) {
    current = sighting;
    if (!isRereading) {
      told.endReplay();
    }
    switch (sighting) {
      case Flow flow -> weigh(flow);
      case LoginCopy copy -> weigh(copy);
      case HalfSession half -> {
        Flow whole = honeypotSessions.join(half);
        if (whole != null) {
          weigh(whole);
        }
      }
      case Alert alert -> weigh(alert);
    }
  }

  /** What was found since the last call and is news, each at its surest. Traces are held back. */
  public List<Entry> conclude() {
    var entries = new ArrayList<Entry>();
    for (Detection finding : found.values()) {
      if (finding.strength() != Strength.ALARM) {
        if (told.isNews(finding)) {
          secondLook.hold(finding);
        }
      } else if (told.tell(finding)) {
        entries.add(entryOf(finding));
      }
    }
    found.clear();
    return entries;
  }

  /**
   * For a record that an earlier run has dealt with. Each is concluded alone, so that an alarm
   * counts as told from its first record and not its last.
   */
  public void seeAgain(Sighting sighting) {
    isRereading = true;
    see(sighting);
    isRereading = false;
    if (!found.isEmpty()) {
      for (Detection finding : found.values()) {
        if (finding.strength() == Strength.ALARM) {
          told.assume(finding);
        } else if (!told.knows(finding.subject())) {
          secondLook.hold(finding);
        }
      }
      found.clear();
    }
  }

  /** A record that is too old to be evidence still shows who is a customer, and of what. */
  public void seeOld(Sighting sighting) {
    if (sighting instanceof Flow flow) {
      Prefix suspect = networks.around(flow.source());
      if (suspect == null) {
        noteUse(flow);
      } else if (flow.fate().gotThrough()) {
        noteCustomer(suspect, flow);
      }
    }
  }

  /**
   * When each entry was last made, and each service last used. The log does not show the first,
   * from which renewals count, and routers keep no log of the second.
   */
  public Stream<Map.Entry<String, Long>> toldTimes(long nowMillis) {
    return Stream.concat(told.times(nowMillis), used.times(nowMillis));
  }

  /** Whether the {@link #toldTimes} have changed with no entry, since this was last asked. */
  public boolean takeUnsavedTimes() {
    boolean had = hasUnsavedTimes;
    hasUnsavedTimes = false;
    return had;
  }

  /** Takes the {@link #toldTimes} of an earlier run. */
  public void recall(Stream<Map.Entry<String, Long>> toldTimes) {
    List<Map.Entry<String, Long>> all = toldTimes.filter(it -> it.getValue() != null).toList();
    told.recall(all.stream());
    all.forEach(used::recall);
  }

  /**
   * What the mesh's suspicions have made due: traces of watched prefixes, and word for partners.
   */
  public List<Entry> answerTheMesh(long nowMillis) {
    var entries = new ArrayList<Entry>();
    // Said again even if it was just said for a watch: only a word newer than a block can lift it.
    for (Detection benign : vouching.releaseForBlocks(nowMillis)) {
      told.tell(benign);
      entries.add(benign.entry());
    }
    Stream.concat(
            secondLook.release(nowMillis, ends.areAllKnown(), this::stillCounts).stream(),
            vouching.release(nowMillis).stream())
        .filter(told::tell)
        .forEach(finding -> entries.add(entryOf(finding)));
    return entries;
  }

  /** A question can learn of a block's end before the events do, and then has no time for it. */
  private boolean stillCounts(Detection trace) {
    Prefix suspect = trace.entry().prefix();
    return !ends.isBlocked(suspect)
        && trace.neededMillis() >= ends.evidenceSinceMillis(suspect)
        && (trace.strength() == Strength.TRACE || !used.has(suspect, trace.atMillis()));
  }

  private void weigh(Alert alert) {
    Prefix suspect = networks.around(alert.attacker());
    if (suspect != null) {
      unchecked.add(alert.attacker());
      boolean isAtOurs = alert.victim() == null || isOurs(alert.victim());
      int confidence =
          isAtOurs ? alert.confidence() : Math.min(alert.confidence(), MOST_FORGEABLE_CONFIDENCE);
      note(
          Detection.attack(suspect, alert.category(), confidence, Strength.ALARM, alert.atMillis()),
          confidence > MOST_FORGEABLE_CONFIDENCE || (isAtOurs && alert.isProven()));
    }
  }

  private void weigh(Flow flow) {
    Prefix suspect = networks.around(flow.source());
    if (suspect == null) {
      noteUse(flow);
      return;
    }
    noteVisit(suspect, flow);
    long sinceMillis = ends.evidenceSinceMillis(suspect);
    if (flow.endedMillis() < sinceMillis) {
      seeOld(flow);
      return;
    }
    if (flow.fate().isSession() && Guesses.looksLikeOne(flow) && !serverAnswers.excuses(flow)) {
      boolean isProven = flow.fate() == Fate.COMPLETED && isOurs(flow.destination());
      note(
          (isProven ? completedGuesses : claimedGuesses).weigh(suspect, flow, sinceMillis),
          isProven);
    } else if (flow.fate().gotThrough()) {
      serverAnswers.saw(flow);
      suspicions.conversed(suspect, flow.atMillis());
    }
    switch (flow.fate()) {
      case REFUSED, ABORTED -> note(synFloods.weigh(suspect, flow, sinceMillis), false);
      case CLAIMED, COMPLETED, PARTIAL, REPLY -> synFloods.sawSession(suspect, flow);
      case UNANSWERED, ONE_WAY -> note(datagramFloods.weigh(suspect, flow, sinceMillis), false);
      case ANSWERED -> {}
    }
    note(scans.weigh(suspect, flow, sinceMillis), false);
  }

  private void weigh(LoginCopy copy) {
    Flow flow = copy.flow();
    Prefix suspect = networks.around(flow.source());
    if (suspect == null) {
      return;
    }
    noteVisit(suspect, flow);
    noteCustomer(suspect, flow);
    long sinceMillis = ends.evidenceSinceMillis(suspect);
    // Proven guesses are counted apart, and the earlier records were not among them.
    if (copy.isFirstCompleted()
        && flow.endedMillis() >= sinceMillis
        && isOurs(flow.destination())
        && Guesses.looksLikeOne(flow)) {
      note(completedGuesses.weigh(suspect, flow, sinceMillis), true);
    }
  }

  /** What holds however many records there are of the connection. */
  private void noteVisit(Prefix suspect, Flow flow) {
    unchecked.add(flow.source());
    if (causes != null) {
      lastFlows.add(suspect, flow);
    }
    if (flow.fate() == Fate.COMPLETED && networks.honeypots().covers(flow.destination())) {
      note(
          Detection.attack(
              suspect, Category.OTHER, HONEYPOT_CONFIDENCE, Strength.ALARM, flow.atMillis()),
          true);
      note(new Detection(Entry.confirmation(suspect, true), Strength.ALARM, flow.atMillis()), true);
    }
  }

  /** A honeypot dials whatever its visitors tell it to. */
  private void noteUse(Flow flow) {
    if (UsedServices.isDial(flow)
        && networks.home().covers(flow.source())
        && !networks.honeypots().covers(flow.source())) {
      Prefix service = configured.around(flow.destination());
      if (service != null) {
        used.dialled(service, flow.source(), flow.atMillis());
      }
    }
  }

  private void noteCustomer(Prefix suspect, Flow flow) {
    if (!(flow.fate().isSession() && Guesses.looksLikeOne(flow))) {
      suspicions.conversed(suspect, flow.atMillis());
    }
    synFloods.sawUser(suspect, flow);
    scans.sawService(suspect, flow);
  }

  /**
   * Only our own hosts' answers prove anything: between two strangers, both directions may be
   * forged. With no home named, the log is taken to hold no such traffic.
   */
  private boolean isOurs(Prefix address) {
    return !knowsHome || networks.home().covers(address) || networks.honeypots().covers(address);
  }

  /** {@code isProven} tells whether forged packets could not have made it. */
  private void note(@Nullable Detection finding, boolean isProven) {
    if (finding == null
        || (!isProven && used.has(finding.entry().prefix(), finding.atMillis()))
        || (finding.entry().kind().isVerdict()
            && endedMillis(finding) < ends.evidenceSinceMillis(finding.entry().prefix()))) {
      return;
    }
    boolean isAlarm = finding.strength() == Strength.ALARM;
    int confidence = finding.entry().confidence();
    if (!isAlarm && !isRereading && confidence >= Suspicions.LEAST_CONFIDENCE) {
      Prefix prefix = finding.entry().prefix();
      if (suspicions.note(prefix, finding.atMillis()) && causes != null && current != null) {
        causes.suspected(
            finding.entry(), new Cause(current, lineNumber, null), lastFlows.of(prefix));
      }
    }
    if (isAlarm || confidence >= SecondLook.LEAST_CONFIDENCE) {
      found.merge(finding.subject(), withRecord(finding), Detection::orBetter);
    }
  }

  private long endedMillis(Detection finding) {
    return finding.atMillis() - (current == null ? 0 : current.atMillis() - current.endedMillis());
  }

  private Detection withRecord(Detection finding) {
    String text =
        causes != null && current instanceof Alert && line != null
            ? line.substring(0, Math.min(line.length(), MAX_CAUSE_CHARS))
            : null;
    long endedMillis = endedMillis(finding);
    // Tries are kept by whole seconds, but none from before a lift that was known has counted.
    // Its date may yet move a little, as the clocks drift.
    long neededMillis =
        Math.max(
            finding.neededMillis() - (finding.atMillis() - endedMillis),
            Math.min(endedMillis, ends.evidenceSinceMillis(finding.entry().prefix()) + 1_000));
    return new Detection(
        finding.entry(),
        finding.strength(),
        finding.atMillis(),
        endedMillis,
        neededMillis,
        causes == null || current == null ? null : new Cause(current, lineNumber, text));
  }

  private Entry entryOf(Detection finding) {
    if (causes != null && finding.cause() != null) {
      causes.caused(finding.entry(), finding.cause(), lastFlows.of(finding.entry().prefix()));
    }
    return finding.entry();
  }
}
