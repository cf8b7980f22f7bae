package repmesh.core.trust;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import repmesh.core.log.Kind;
import repmesh.core.log.News;
import repmesh.core.log.Prefix;
import repmesh.core.roster.Charter;
import repmesh.core.roster.Directory;
import repmesh.core.roster.Key;
import repmesh.core.roster.Roster;
import repmesh.core.table.Salt;

/** One node's trust, with a clock and a plain store of verdicts. It remembers what it heard. */
final class Observer implements Evidence {
  static final long START_MILLIS = 29_000_000 * Minutes.MILLIS;

  /** A page that says one thing about a range of prefixes. */
  record Told(int seat, long stampMillis, Kind kind, int first, int count) {}

  final Trust trust;
  final List<Told> heard = new ArrayList<>();
  long nowMillis;
  int evidenceReads;

  /** Verdicts of no confidence, which make every reading dear and change nothing. */
  int paddingPerRead;

  private final Map<Prefix, List<Told>> verdicts = new HashMap<>();

  Observer(int seats) {
    this(new Directory(roster(seats)), START_MILLIS);
  }

  Observer(Directory directory, long nowMillis) {
    this.trust = new Trust(directory, this, new Salt(0));
    this.nowMillis = nowMillis;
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

  void tell(int seat, Kind kind, int first, int count) {
    hear(new Told(seat, nowMillis, kind, first, count));
  }

  /** Seats from {@code fromSeat} up to but not including {@code toSeat} all say the same. */
  void tellAll(int fromSeat, int toSeat, Kind kind, int first, int count) {
    IntStream.range(fromSeat, toSeat).forEach(seat -> tell(seat, kind, first, count));
  }

  void hear(Told told) {
    heard.add(told);
    var items = new ArrayList<News.Item>();
    for (int i = told.first(); i < told.first() + told.count(); i++) {
      Prefix prefix = Prefix.v4(i << 8, 24);
      items.add(new News.Item(told.kind(), prefix, 100));
      if (told.kind().isVerdict()) {
        verdicts.computeIfAbsent(prefix, _ -> new ArrayList<>()).add(told);
      }
    }
    trust.count(told.seat(), told.stampMillis(), new News(items, List.of()), nowMillis);
  }

  void passSeconds(int seconds) {
    pass(20 * seconds, 50);
  }

  void passMinutes(int minutes) {
    pass(6 * minutes, 10_000);
  }

  double credibility(int seat) {
    return standing(seat).credibility();
  }

  Standing standing(int seat) {
    return trust.standings().stream()
        .filter(standing -> standing.reporter().seat() == seat)
        .findFirst()
        .orElseThrow();
  }

  @Override
  public void forEachVerdict(Prefix prefix, Visitor visitor) {
    evidenceReads++;
    for (int i = 0; i < paddingPerRead; i++) {
      visitor.verdict(0, true, 0, nowMillis);
    }
    for (Told told : verdicts.getOrDefault(prefix, List.of())) {
      visitor.verdict(told.seat(), told.kind() == Kind.ATTACK, 100, told.stampMillis());
    }
  }

  void pass(int ticks, long tickMillis) {
    for (int i = 0; i < ticks; i++) {
      nowMillis += tickMillis;
      trust.tick(nowMillis);
    }
  }
}
