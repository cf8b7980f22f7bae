package repmesh.core.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import repmesh.core.bytes.Hash;
import repmesh.core.roster.Charter;
import repmesh.core.roster.Key;
import repmesh.core.roster.Roster;

class AllowanceTest {
  private static final long NOW_MILLIS = 1_800_000_000_000L;
  private static final Roster TARGET = roster(3_000);

  @Test
  void aSensorAtSevenTimesTheMeanRateIsNeverHeldUpAtTheTarget() {
    Allowance allowance = Allowance.toWrite(TARGET, 0);
    long paidUntil = 0;
    for (long now = NOW_MILLIS; now < NOW_MILLIS + 3_600_000; now += 666) {
      assertThat(allowance.room(paidUntil, now)).isGreaterThanOrEqualTo(10_000);
      paidUntil = allowance.paidUntil(paidUntil, now, 700);
    }
  }

  @Test
  void whatAnAuthorHasRoomForEveryReaderAdmitsAndNoMore() {
    Allowance allowance = Allowance.toWrite(TARGET, 0);
    Header before = page(NOW_MILLIS, NOW_MILLIS + 12_000, 0);
    int room = allowance.room(before.paidUntilMillis(), NOW_MILLIS);
    Header full =
        page(NOW_MILLIS, allowance.paidUntil(before.paidUntilMillis(), NOW_MILLIS, room), room);
    Header over =
        page(
            NOW_MILLIS,
            allowance.paidUntil(before.paidUntilMillis(), NOW_MILLIS, room + 10),
            room + 10);

    assertThat(Allowance.toRead(TARGET, full).admits(before, full, room)).isTrue();
    assertThat(Allowance.toRead(TARGET, over).admits(before, over, 0)).isFalse();
    assertThat(Allowance.toRead(TARGET, full).admits(before, full, room + 10))
        .as("news that was not paid for")
        .isFalse();
  }

  @Test
  void readersHoldAuthorsToASmallerShareOnlyAnHourAfterTheMeshGrew() {
    Roster grown = TARGET.add(applicant(3_000), NOW_MILLIS);
    assertThat(Allowance.toRead(grown, page(NOW_MILLIS + 60_000, 0, 0)))
        .isEqualTo(Allowance.toWrite(TARGET, 0));
    assertThat(Allowance.toRead(grown, page(NOW_MILLIS + 3_600_000, 0, 0)))
        .isEqualTo(Allowance.toWrite(grown, 0))
        .isNotEqualTo(Allowance.toWrite(TARGET, 0));
  }

  private static Header page(long stampMillis, long paidUntilMillis, int entries) {
    return new Header(
        0,
        1,
        0,
        stampMillis,
        paidUntilMillis,
        stampMillis,
        1,
        entries,
        Hash.NONE,
        Hash.NONE,
        Hash.NONE);
  }

  static Roster roster(int seats) {
    return Roster.found(
        new Charter("mesh", List.of(applicant(-1).key()), 1),
        IntStream.range(0, seats).mapToObj(AllowanceTest::applicant).toList());
  }

  private static Roster.Applicant applicant(int number) {
    return new Roster.Applicant(
        new Key(ByteBuffer.allocate(Key.BYTES).putInt(number).array()),
        "sensor-" + number,
        "site",
        "host:1");
  }
}
