package repmesh.core.telling;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.bytes.Hash;
import repmesh.core.decision.Demand;
import repmesh.core.log.Body;
import repmesh.core.log.Category;
import repmesh.core.log.Entry;
import repmesh.core.log.Header;
import repmesh.core.log.Kind;
import repmesh.core.log.News;
import repmesh.core.log.Page;
import repmesh.core.log.Prefix;
import repmesh.core.quorum.Rules;
import repmesh.core.table.Salt;

class TellerTest {
  private static final int SEATS = 3_000;
  private static final long LIFE_MILLIS = 600_000;
  private static final Pace PACE = Pace.of(SEATS);
  private static final Prefix PREFIX = Prefix.parse("198.51.100.0/24");

  private final FixedDemand view = new FixedDemand(SEATS);
  private final Teller teller =
      new Teller(view, new NoCell(), new Rules(0.21, LIFE_MILLIS, 0), SEATS, new Salt(0));

  @Test
  void aColdVerdictWaitsForTheIdlePace() {
    tell(10_000);
    teller.posted(List.of(attack(80)), 10_100);
    assertThat(teller.dueMillis(10_900, true)).isEqualTo(10_000 + PACE.idleMillis());
  }

  @Test
  void aVerdictNearTheThresholdGoesAtOnce() {
    tell(10_000);
    view.headroom = SEATS;
    teller.posted(List.of(attack(80)), 10_700);
    assertThat(teller.dueMillis(10_700, true)).isLessThanOrEqualTo(10_700);
  }

  @Test
  void aWaitingVerdictGoesOnceItsPrefixHeatsUp() {
    tell(10_000);
    teller.posted(List.of(attack(80)), 10_600);
    view.headroom -= SEATS;
    assertThat(teller.dueMillis(10_700, true)).isLessThanOrEqualTo(10_700);
  }

  @Test
  void aVerdictStopsBeingUrgentOnceOthersHaveBlockedItsPrefix() {
    long now = spendCredit(10_000, 20);
    teller.posted(List.of(attack(80)), now);
    long due = teller.dueMillis(now, true);
    assertThat(due).isLessThanOrEqualTo(now + PACE.hurryMillis());

    view.quietUntilMillis = Demand.ALL_QUIET;
    assertThat(teller.dueMillis(due, true)).isEqualTo(now + PACE.idleMillis());
  }

  @Test
  void decoysCostAtMostTheBudgetAndDelayNothingBeyondIt() {
    view.headroom = 0;
    int pages = 0;
    for (long now = 10_000; now < 110_000; pages++) {
      teller.posted(List.of(attack(80)), now);
      long due = Math.max(now, teller.dueMillis(now, true));
      assertThat(due - now).isLessThanOrEqualTo(PACE.hurryMillis());
      now = due;
      tell(now, attack(80));
    }
    long creditMillis = 6_000;
    assertThat(pages)
        .isLessThanOrEqualTo((int) ((100_000 + creditMillis) / PACE.hurryMillis()) + 2);
  }

  @Test
  void aReporterThatHasHurriedMuchWaitsLongerAndWantsABetterReason() {
    long now = spendCredit(10_000, 20);
    teller.posted(List.of(attack(80)), now + 200);
    assertThat(teller.dueMillis(now + 200, true)).isGreaterThan(now + 200 + PACE.hurryMillis() / 2);

    now = spendCredit(now + 200, 1);
    view.headroom = 21 * SEATS;
    teller.posted(List.of(attack(80)), now);
    view.headroom -= SEATS;
    assertThat(teller.dueMillis(now + 200, true)).isEqualTo(now + PACE.idleMillis());
  }

  @Test
  void aRestRestoresTheCredit() {
    long now = spendCredit(10_000, 20) + 7_000;
    tell(now);
    teller.posted(List.of(attack(80)), now + 700);
    assertThat(teller.dueMillis(now + 700, true)).isEqualTo(now + 700);
  }

  @Test
  void noHurryOutrunsAMeshThatIsQueueing() {
    tell(10_000);
    teller.queueing(170);
    view.headroom = 0;
    teller.posted(List.of(attack(80)), 10_100);
    assertThat(teller.dueMillis(10_100, true)).isEqualTo(10_900);
  }

  @Test
  void aMeshThatQueuesForLongGetsAPageEveryTwoSecondsAndNoMoreHeartbeats() {
    tell(10_000);
    teller.queueing(1_500);
    assertThat(teller.dueMillis(10_100, false)).isEqualTo(12_000);
    view.headroom = 0;
    teller.posted(List.of(attack(80)), 10_100);
    assertThat(teller.dueMillis(10_100, true)).isEqualTo(12_000);
  }

  @Test
  void whatWasHeldBackIsToldWithItsAgeOnceItIsWanted() {
    view.quietUntilMillis = Demand.ALL_QUIET;
    assertThat(tell(100_000, attack(70))).isEmpty();
    assertThat(tell(200_000, attack(90))).isEmpty();
    assertThat(tell(300_000, attack(60))).isEmpty();
    view.quietUntilMillis = Demand.NONE_QUIET;
    teller.wanted(PREFIX, 400_000);

    assertThat(teller.hasNews()).isTrue();
    assertThat(tell(400_000))
        .containsExactlyInAnyOrder(
            new News.Item(Kind.ATTACK, PREFIX, 90, 200_000),
            new News.Item(Kind.ATTACK, PREFIX, 60, 100_000));
    assertThat(teller.hasNews()).isFalse();
  }

  @Test
  void aRestartTellsWhatWasLoggedAndNeverTold() {
    var body = new Body(List.of(attack(70), attack(90)), List.of());
    var news = new News(List.of(News.Item.of(attack(70))), List.of());
    var header =
        new Header(0, 1, 0, 100_000, 100_000, 100_000, 1, 2, Hash.NONE, Hash.NONE, Hash.NONE);
    teller.recall(
        new Page(
            header, ByteWriter.encode(news::write), ByteWriter.encode(body::write), new byte[0]),
        0);

    assertThat(tell(150_000)).containsExactly(new News.Item(Kind.ATTACK, PREFIX, 90, 50_000));
  }

  @Test
  void aPageSaysThatItIsBehindUntilAllIsRecalledAndHasFoundRoom() {
    assertThat(teller.tell(List.of(), 1_000, 1_000, 10).owes()).isEqualTo(News.Owes.ANYTHING);
    teller.recalledAll();
    view.quietUntilMillis = Demand.ALL_QUIET;
    tell(2_000, attack(70));
    view.quietUntilMillis = Demand.NONE_QUIET;
    teller.wanted(PREFIX, 3_000);

    assertThat(teller.tell(List.of(), 3_000, 3_000, 0).owes()).isEqualTo(News.Owes.ANYTHING);
    assertThat(teller.tell(List.of(), 4_000, 4_000, 1).owes()).isEqualTo(News.Owes.NOTHING);
  }

  @Test
  void aRenewalTellsTheNewestAccusationsFirst() {
    Prefix other = Prefix.parse("192.0.2.0/24");
    view.quietUntilMillis = Demand.ALL_QUIET;
    tell(100_000, new Entry(Kind.ATTACK, other, Category.SCAN, 70));
    tell(200_000, attack(70));

    view.quietUntilMillis = 150_000;
    teller.wanted(PREFIX, 300_000);
    teller.wanted(other, 300_000);

    assertThat(tell(300_000)).extracting(News.Item::prefix).containsExactly(PREFIX);
  }

  @Test
  void aNodeThatIsBehindTheNewsSaysSoAndKeepsWhatItHoldsUntilItIsCurrent() {
    teller.recalledAll();
    view.quietUntilMillis = Demand.ALL_QUIET;
    tell(100_000, attack(70));
    view.isCurrent = false;
    view.quietUntilMillis = Demand.NONE_QUIET;
    view.headroom = 0;
    teller.wanted(PREFIX, 200_000);
    teller.sweep(200_000, 200_000);
    assertThat(teller.tell(List.of(), 200_000, 200_000, 10))
        .isEqualTo(News.NONE.owing(News.Owes.WANTED_PREFIXES));

    view.isCurrent = true;
    teller.sweep(200_050, 200_050);

    assertThat(tell(201_000)).extracting(News.Item::prefix).containsExactly(PREFIX);
  }

  @Test
  void aSmallMeshHearsEverything() {
    view.quietUntilMillis = Demand.ALL_QUIET;
    teller.resize(100);
    assertThat(tell(100_000, attack(70))).containsExactly(News.Item.of(attack(70)));
  }

  /** Tells so many urgent pages, each as soon as it is due. Returns the time of the last. */
  private long spendCredit(long fromMillis, int pages) {
    view.headroom = 0;
    long now = fromMillis;
    for (int page = 0; page < pages; page++) {
      teller.posted(List.of(attack(80)), now);
      now = Math.max(now, teller.dueMillis(now, true));
      tell(now, attack(80));
    }
    return now;
  }

  private List<News.Item> tell(long millis, Entry... entries) {
    News news = teller.tell(List.of(entries), millis, millis, News.MAX_ITEMS);
    teller.sealed(millis, millis);
    return news.items();
  }

  private static Entry attack(int confidence) {
    return new Entry(Kind.ATTACK, PREFIX, Category.SCAN, confidence);
  }
}
