package repmesh.core.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import repmesh.core.bytes.Hash;
import repmesh.core.quorum.Rules;

class QuotaTest {
  private static final long PAGE_GAP_MILLIS = 666;

  private Allowance allowance = Allowance.toWrite(AllowanceTest.roster(3_000), 0);
  private Header last = Header.origin(0);
  private long nowMillis = 1_800_000_000_000L;

  @Test
  void aFlooderCanMakeOthersHoldUnderAThirdOfWhatItsRateAllows() {
    assertThat(floodForAMemory(QuotaTest::v4)).isBetween(260_000, 270_000);
  }

  @Test
  void anIpv6FloodCountsDouble() {
    assertThat(floodForAMemory(QuotaTest::v6)).isBetween(130_000, 135_000);
  }

  @Test
  void aReaderRefusesAPageThatOverdrawsTheQuotaOrUnderstatesIt() {
    floodForAMemory(QuotaTest::v6);
    News over = news(QuotaTest::v6, allowance.room(last, nowMillis) + 2);
    Header honest = next(over);
    Header understated = next(over, nowMillis + 1_000);

    assertThat(allowance.admits(last, honest, over.size())).as("by its rate").isTrue();
    assertThat(allowance.admits(last, honest, over)).isFalse();
    assertThat(allowance.admits(last, understated, over)).isFalse();
  }

  @Test
  void clientsAreToldToWaitWhileThereIsStillRoomForWhatWasHeldBack() {
    while (allowance.waitMillis(last, nowMillis, 600) <= 0) {
      write(news(QuotaTest::v4, 600));
    }
    assertThat(allowance.room(last, nowMillis)).isGreaterThan(6_000);

    nowMillis += allowance.waitMillis(last, nowMillis, 10_000);
    assertThat(allowance.clientRoom(last, nowMillis)).isBetween(10_000, 10_001);
  }

  @Test
  void theBusiestSeatOfTheBenchmarkCanTellAllForAMinuteAndFourTenthsForGood() {
    for (int page = 0; page < 3_000; page++) {
      assertThat(allowance.waitMillis(last, nowMillis, 470)).isNotPositive();
      write(news(n -> n % 10 == 0 ? v6(n) : v4(n), page < 90 ? 470 : 188));
    }
  }

  @Test
  void inAMeshOfAHundredOnlyTheRateHoldsASeatBack() {
    allowance = Allowance.toWrite(AllowanceTest.roster(100), 0);
    for (int page = 0; page < 1_000; page++) {
      int room = allowance.room(last.paidUntilMillis(), nowMillis);
      assertThat(allowance.room(last, nowMillis)).isEqualTo(room);
      write(news(QuotaTest::v4, Math.min(room, News.MAX_ITEMS)));
    }
  }

  private int floodForAMemory(IntFunction<Prefix> prefixes) {
    int told = 0;
    for (long end = nowMillis + Rules.DEFAULT.memoryMillis(); nowMillis < end; ) {
      int count = Math.min(allowance.room(last, nowMillis), News.MAX_ITEMS);
      write(news(prefixes, count));
      told += count;
    }
    return told;
  }

  private void write(News news) {
    Header page = next(news);
    assertThat(allowance.admits(last, page, news)).isTrue();
    last = page;
    nowMillis += PAGE_GAP_MILLIS;
  }

  private Header next(News news) {
    return next(news, allowance.quota().usedUntil(last, nowMillis, news));
  }

  private Header next(News news, long quotaUntilMillis) {
    long paidUntil = allowance.paidUntil(last.paidUntilMillis(), nowMillis, news.size());
    return new Header(
        0, 1, 0, nowMillis, paidUntil, quotaUntilMillis, 1, 0, Hash.NONE, Hash.NONE, Hash.NONE);
  }

  private static Prefix v4(int number) {
    return Prefix.v4(number, 32);
  }

  private static Prefix v6(int number) {
    return new Prefix(true, 1L << 61, number, 128);
  }

  private static News news(IntFunction<Prefix> prefixes, int count) {
    return new News(
        IntStream.range(0, count)
            .mapToObj(n -> new News.Item(Kind.ATTACK, prefixes.apply(n), Entry.CERTAIN))
            .toList(),
        List.of());
  }
}
