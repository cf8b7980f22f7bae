package repmesh.core.credibility;

import static repmesh.core.host.Timing.NEVER;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import repmesh.core.evidence.EvidenceStore;
import repmesh.core.evidence.Weights;
import repmesh.core.host.Timing;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.roster.Charter;
import repmesh.core.roster.Directory;
import repmesh.core.roster.Key;
import repmesh.core.roster.Reporter;
import repmesh.core.roster.Roster;
import repmesh.core.roster.Rules;
import repmesh.core.table.Salt;

/**
 * One node's evidence and credibility, in a mesh that certifies its estimates at once and its
 * progress once a minute. It keeps the logs, from which it refills after a start.
 */
final class Observer {
  static final long START_MILLIS = 29_000_000 * Minutes.MILLIS;

  /** A page that says one thing about a range of prefixes. */
  record Told(int reporter, long stampMillis, Kind kind, int first, int count) {}

  final CertifiedDebts debts = new CertifiedDebts();
  final List<Told> logs = new ArrayList<>();
  long nowMillis = START_MILLIS;

  private final Set<Integer> forkers = new TreeSet<>();
  private final Map<Integer, byte[]> savedVotes = new TreeMap<>();
  private Directory directory;
  private Weights weights;
  private EvidenceStore evidence;
  private Credibility credibility;
  private long progressMillis = NEVER;

  Observer(int seats) {
    this(roster(seats));
  }

  Observer(Roster roster) {
    directory = new Directory(roster);
    weights = DebtWeights.of(debts, roster, Rules.DEFAULT, _ -> false, _ -> false);
    evidence = new EvidenceStore(Rules.DEFAULT, weights, new Salt(0));
    credibility = newCredibility();
    step(true);
  }

  static Roster roster(int seats) {
    return Roster.found(
        new Charter("test", List.of(applicant(-1).key()), 1),
        IntStream.range(0, seats).mapToObj(Observer::applicant).toList());
  }

  static Roster.Applicant applicant(int number) {
    var key = new Key(ByteBuffer.allocate(Key.BYTES).putInt(number).array());
    return new Roster.Applicant(key, "sensor-" + number, "site", "host:1");
  }

  Credibility credibility() {
    return credibility;
  }

  Roster roster() {
    return directory.roster();
  }

  long horizonMillis() {
    return evidence.horizonMillis();
  }

  void tell(int reporter, Kind kind, int first, int count) {
    hear(new Told(reporter, nowMillis, kind, first, count));
  }

  /** Reporters from {@code from} up to but not including {@code to} all say the same. */
  void tellAll(int from, int to, Kind kind, int first, int count) {
    IntStream.range(from, to).forEach(reporter -> tell(reporter, kind, first, count));
  }

  void hear(Told told) {
    logs.add(told);
    file(told);
  }

  void tip(int count) {
    IntStream.range(0, count).forEach(number -> credibility.tipped(prefix(number), Long.MAX_VALUE));
  }

  void admit(Directory next) {
    directory = next;
    weights = dueWeights();
  }

  void fork(int reporter) {
    forkers.add(reporter);
    weights = dueWeights();
  }

  /** Every node loses all but what it saves, and is down for so long. */
  void restartAfterMinutes(int minutes) {
    nowMillis += minutes * Minutes.MILLIS;
    evidence = new EvidenceStore(Rules.DEFAULT, weights, new Salt(0));
    credibility = newCredibility();
    credibility.restoreOldVerdicts(List.copyOf(savedVotes.values()));
    expire();
    logs.reversed().forEach(this::file);
  }

  void passSeconds(int seconds) {
    pass(8 * seconds, Timing.TICK_MILLIS);
  }

  void passMinutes(int minutes) {
    pass(6 * minutes, 10_000);
  }

  /** The node runs, but is not whole, and nothing is certified. */
  void passMinutesCutOff(int minutes) {
    for (int i = 0; i < minutes; i++) {
      nowMillis += Minutes.MILLIS;
      step(false);
    }
  }

  /** Nothing is certified meanwhile, so no confirmer's say changes. */
  void scoreUncertified(long millis) {
    nowMillis += millis;
    step(true);
  }

  double credibilityOf(int seat) {
    return standing(seat).credibility();
  }

  Standing standing(int seat) {
    return credibility.standings().stream()
        .filter(standing -> standing.reporter().seat() == seat)
        .findFirst()
        .orElseThrow();
  }

  Conduct conduct(int seat) {
    return credibility.conduct(standing(seat).reporter());
  }

  /** In whole errors. */
  int level(int seat) {
    return (Account.ofVerdicts(seat, debts.levels()) * Debt.LEVEL + Debt.ERROR / 2) / Debt.ERROR;
  }

  List<Integer> underFull() {
    return weights.roster().seats().stream()
        .filter(key -> weights.of(key.number()) < Weights.FULL)
        .map(Reporter::seat)
        .toList();
  }

  void pass(int ticks, long tickMillis) {
    for (int i = 0; i < ticks; i++) {
      nowMillis += tickMillis;
      step(true);
      certify();
    }
  }

  private void step(boolean isWhole) {
    for (boolean hasMore = true; hasMore; ) {
      hasMore = credibility.step(nowMillis, isWhole);
      credibility.saveOldVerdicts((votes, number) -> savedVotes.put(number, votes));
    }
  }

  private void certify() {
    long version = debts.version();
    credibility
        .estimates()
        .forEach((account, level) -> {
          if (level > debts.statedAt(nowMillis, account)) {
            debts.add(nowMillis, account, level);
          }
        });
    if (Minutes.of(credibility.scoredUntilMillis()) > Minutes.of(progressMillis)) {
      progressMillis = credibility.scoredUntilMillis();
      debts.noteClaim(nowMillis);
      expire();
    }
    if (debts.version() != version) {
      weights = dueWeights();
    }
  }

  private void expire() {
    evidence.expire(Math.max(NEVER, progressMillis - Rules.DEFAULT.memoryMillis()));
    logs.removeIf(told -> told.stampMillis < evidence.horizonMillis());
  }

  private void file(Told told) {
    List<Entry> entries =
        IntStream.range(told.first, told.first + told.count)
            .mapToObj(number -> new Entry(told.kind, prefix(number), Category.OTHER, Entry.CERTAIN))
            .toList();
    evidence.file(told.reporter, told.stampMillis, entries);
    credibility.heard(told.reporter, told.stampMillis, entries, nowMillis);
  }

  private Credibility newCredibility() {
    return new Credibility(
        evidence, debts, () -> directory, () -> weights, forkers::contains, new Salt(0));
  }

  private Weights dueWeights() {
    return DebtWeights.of(debts, directory.roster(), Rules.DEFAULT, forkers::contains, _ -> false);
  }

  private static Prefix prefix(int number) {
    return Prefix.v4(number << 8, 24);
  }
}
