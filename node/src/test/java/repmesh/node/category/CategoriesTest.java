package repmesh.node.category;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.core.log.entry.Category.DDOS;
import static repmesh.core.log.entry.Category.SCAN;
import static repmesh.core.log.entry.Category.SPAM;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import repmesh.core.credibility.Standing;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.roster.Reporter;
import repmesh.core.table.Salt;
import repmesh.node.crypto.Ed25519;

class CategoriesTest {
  private static final Prefix PREFIX = Prefix.parse("198.51.100.0/24");
  private static final long HOUR = 3_600_000;

  private final List<Standing> standings = seats(7);
  private long nowMillis;
  private final Categories categories = new Categories(0, HOUR, () -> standings, () -> nowMillis);

  @Test
  void aSeatCountsOnceWithItsNewestAccusation() {
    say(1, SCAN);
    say(2, SCAN);
    IntStream.range(0, 100).forEach(_ -> say(3, DDOS));
    assertThat(categories.of(PREFIX)).isEqualTo(SCAN);
    say(2, DDOS);
    assertThat(categories.of(PREFIX)).isEqualTo(DDOS);
  }

  @Test
  void guestsClearsAndDiscreditedSeatsNameNothing() {
    standings.set(1, new Standing(standings.get(1).reporter(), 0, 0));
    say(1, SPAM);
    say(Reporter.FIRST_GUEST, SPAM);
    categories.heard(2, List.of(new Entry(Kind.CLEAR, PREFIX, SPAM, 100)));
    assertThat(categories.of(PREFIX)).isNull();
  }

  @Test
  void theNodesOwnWordCountsEvenWithNoWeightUntilABlockWouldHaveEnded() {
    standings.set(0, new Standing(standings.get(0).reporter(), 0, 0));
    categories.posted(List.of(new Entry(Kind.ATTACK, PREFIX, SPAM, 100)));
    nowMillis = HOUR + 59_999;
    assertThat(categories.of(PREFIX)).isEqualTo(SPAM);
    nowMillis = 2 * HOUR;
    assertThat(categories.of(PREFIX)).isNull();
  }

  @Test
  void aLargeMeshHasEverySiteInThePanelAndASeatKeepsItsPlace() {
    List<Standing> all = seats(3_000);
    var panel = new Panel(0, new Salt(1));
    panel.follow(all);
    List<Reporter> drawn =
        all.stream().map(Standing::reporter).filter(it -> panel.voterOf(it.number()) >= 0).toList();
    assertThat(drawn).hasSize(CategoryVotes.VOTERS);
    assertThat(drawn.stream().map(Reporter::site).distinct()).hasSize(40);

    int place = panel.voterOf(drawn.getLast().number());
    panel.follow(all.stream().filter(it -> !it.reporter().equals(drawn.get(1))).toList());
    assertThat(panel.voterOf(drawn.get(1).number())).isNegative();
    assertThat(panel.voterOf(drawn.getLast().number())).isEqualTo(place);
  }

  @Test
  void theTableAgreesWithAPlainOneAsItGrows() {
    var random = new Random(1);
    var votes = new CategoryVotes(1 << 21, 70);
    var plain = new HashMap<Prefix, Map<Integer, Category>>();
    for (int i = 0; i < 100_000; i++) {
      Prefix prefix = prefix(random.nextInt(10_000));
      int voter = random.nextInt(CategoryVotes.VOTERS);
      Category category = Category.values()[random.nextInt(Category.values().length)];
      votes.put(prefix, voter, category, 5);
      plain.computeIfAbsent(prefix, _ -> new HashMap<>()).put(voter, category);
    }
    plain.forEach((prefix, all) -> {
      var expected = new double[Category.values().length];
      all.forEach((voter, category) -> expected[category.ordinal()] += voter + 1);
      assertThat(tally(votes, prefix)).isEqualTo(expected);
    });
  }

  @Test
  void aFloodByOneSeatPushesOutNeitherAQuorumNorTheNodesOwn() {
    var votes = new CategoryVotes(1_024, 70);
    votes.put(prefix(0), 0, DDOS, 5);
    votes.put(prefix(1), 1, DDOS, 5);
    votes.put(prefix(1), 30, DDOS, 5);
    IntStream.range(2, 50_000).forEach(i -> votes.put(prefix(i), 2, SPAM, 5));
    assertThat(tally(votes, prefix(0))[DDOS.ordinal()]).isEqualTo(1);
    assertThat(tally(votes, prefix(1))[DDOS.ordinal()]).isEqualTo(33);
  }

  private static double[] tally(CategoryVotes votes, Prefix prefix) {
    var sums = new double[Category.values().length];
    votes.tally(
        prefix, 5, IntStream.rangeClosed(1, CategoryVotes.VOTERS).asDoubleStream().toArray(), sums);
    return sums;
  }

  private static Prefix prefix(int number) {
    return Prefix.v4((45 << 24) + number, 32);
  }

  private void say(int reporter, Category category) {
    categories.heard(reporter, List.of(new Entry(Kind.ATTACK, PREFIX, category, 80)));
  }

  private static List<Standing> seats(int count) {
    var key = Ed25519.generate().key();
    var seats = new ArrayList<Standing>();
    for (int i = 0; i < count; i++) {
      var seat = new Reporter(i, i, key, "seat-" + i, "site-" + i % 40, "10.0.0.1:1", 0, false);
      seats.add(new Standing(seat, 1, 1.0 / count));
    }
    return seats;
  }
}
