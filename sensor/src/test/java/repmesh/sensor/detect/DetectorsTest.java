package repmesh.sensor.detect;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import repmesh.core.decision.state.Allowlist;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.sensor.read.Alert;
import repmesh.sensor.read.Flow;
import repmesh.sensor.read.Flow.Fate;

class DetectorsTest {
  private static final long NOW = 1_700_000_000_000L;
  private static final Prefix SUSPECT = Prefix.parse("198.51.100.0/24");
  private static final Prefix SOURCE = Prefix.parse("198.51.100.200/32");
  private static final Prefix SERVER = Prefix.parse("203.0.113.5/32");
  private static final Prefix HONEYPOT = Prefix.parse("203.0.113.66/32");
  private static final Prefix PARTNER = Prefix.parse("192.0.2.0/24");

  private Detectors detectors = withHome("203.0.113.0/24");

  @Test
  void twentyRefusedTriesAcrossPortsAreAScanAndNineteenAreNot() {
    assertThat(see(19, i -> refused(SOURCE, i, NOW))).isEmpty();
    assertThat(see(1, _ -> refused(SOURCE, 99, NOW)))
        .containsExactly(attack(SUSPECT, Category.SCAN, 70));
  }

  @Test
  void aSweepOfHostsFromChangingIpv6AddressesIsAScanByTheirSlash48() {
    assertThat(
            see(
                20,
                i ->
                    new Flow(
                        NOW,
                        Prefix.parse("2001:db8:bad:%d::1/128".formatted(i)),
                        Prefix.parse("2001:db8:1::%d/128".formatted(i)),
                        22,
                        Fate.REFUSED,
                        1,
                        80,
                        0)))
        .containsExactly(attack(Prefix.parse("2001:db8:bad::/48"), Category.SCAN, 70));
  }

  @Test
  void aClientThatRetriesADeadServiceIsLeftAlone() {
    assertThat(see(2_000, i -> refused(SOURCE, 443, NOW + i * 1_000L))).isEmpty();
  }

  @Test
  void triesCountWithinAnyTenMinutesAndInAnyOrder() {
    assertThat(see(500, i -> refused(SOURCE, i, NOW + i * 32_000L))).isEmpty();
    assertThat(see(20, i -> refused(SOURCE, i, NOW - i * 31_000L))).hasSize(1);
  }

  @Test
  void aLastingAttackIsToldOnceInFiveMinutes() {
    long told =
        IntStream.range(0, 900)
            .mapToLong(i -> see(1, _ -> refused(SOURCE, i, NOW + i * 1_000L)).size())
            .sum();
    assertThat(told).isEqualTo(3);
  }

  @Test
  void manyShortLoginsAreGuessingAndLessSurelyWithNoHandshake() {
    assertThat(see(14, _ -> login(SOURCE, Fate.COMPLETED))).isEmpty();
    assertThat(see(30, _ -> login(SOURCE, Fate.COMPLETED)))
        .containsExactly(attack(SUSPECT, Category.BRUTEFORCE, 90));
    detectors = withHome();
    assertThat(see(30, _ -> login(SOURCE, Fate.CLAIMED)))
        .containsExactly(attack(SUSPECT, Category.BRUTEFORCE, 75));
  }

  @Test
  void workOverSshHealthChecksAndBrowsingAreNoGuessing() {
    assertThat(see(500, _ -> new Flow(NOW, SOURCE, SERVER, 22, Fate.COMPLETED, 300, 90_000, 2_000)))
        .isEmpty();
    assertThat(see(500, _ -> new Flow(NOW, SOURCE, SERVER, 22, Fate.COMPLETED, 4, 216, 5)))
        .isEmpty();
    assertThat(see(500, _ -> new Flow(NOW, SOURCE, SERVER, 443, Fate.COMPLETED, 14, 1_900, 2_000)))
        .isEmpty();
  }

  @Test
  void aFloodOfOneTargetIsNoScanAndAScanOfAllPortsNoFlood() {
    assertThat(see(1_000, i -> refused(SOURCE, 80, NOW + i)))
        .containsExactly(attack(SUSPECT, Category.DDOS, 60));
    detectors = withHome();
    assertThat(see(65_000, i -> refused(SOURCE, i, NOW)))
        .containsExactly(attack(SUSPECT, Category.SCAN, 70));
  }

  @Test
  void oneFlowIsAFloodOnlyIfItIsFastAndTakesNoAnswer() {
    assertThat(
            see(
                1,
                _ -> new Flow(NOW, SOURCE, SERVER, 80, Fate.COMPLETED, 900_000, 1 << 30, 10_000)))
        .isEmpty();
    assertThat(
            see(1, _ -> new Flow(NOW, SOURCE, SERVER, 4500, Fate.ONE_WAY, 50_000, 1 << 26, 10_000)))
        .isEmpty();
    assertThat(
            see(1, _ -> new Flow(NOW, SOURCE, SERVER, 80, Fate.REFUSED, 50_000, 1 << 26, 10_000)))
        .containsExactly(attack(SUSPECT, Category.DDOS, 60));
  }

  @Test
  void aPartnerNextDoorDoesNotMoveTheVoteToAnotherPrefix() {
    var none = new Allowlist(List.of());
    Prefix partner = Prefix.parse("198.51.100.9/32");
    detectors = new Detectors(new Networks(none, new Allowlist(List.of(partner)), none, 24, 48));
    assertThat(see(50, i -> refused(partner, i, NOW))).isEmpty();
    assertThat(see(50, i -> refused(SOURCE, i, NOW)))
        .containsExactly(attack(SUSPECT, Category.SCAN, 70));
  }

  @Test
  void aVerdictNeverCoversHomeNorComesOfAPartnersTraffic() {
    detectors = withHome("198.51.100.16/28");
    assertThat(see(50, i -> refused(Prefix.parse("198.51.100.17/32"), i, NOW))).isEmpty();
    assertThat(see(50, i -> refused(Prefix.parse("192.0.2.9/32"), i, NOW))).isEmpty();
    assertThat(see(50, i -> refused(SOURCE, i, NOW)))
        .containsExactly(attack(Prefix.parse("198.51.100.128/25"), Category.SCAN, 70));
  }

  @Test
  void aFloodFromRandomAddressesDoesNotEraseASlowScanner() {
    see(10, i -> refused(SOURCE, i, NOW));
    see(150_000, i -> refused(forged(i), 80, NOW));
    assertThat(see(10, i -> refused(SOURCE, 10 + i, NOW))).hasSize(1);
  }

  @Test
  void onlyACompletedConnectionToAHoneypotConfirmsAnAttack() {
    for (Fate fate : List.of(Fate.REFUSED, Fate.ABORTED, Fate.CLAIMED, Fate.ONE_WAY)) {
      assertThat(see(1, _ -> new Flow(NOW, SOURCE, HONEYPOT, 80, fate, 5, 400, 10))).isEmpty();
    }
    assertThat(see(3, _ -> new Flow(NOW, SOURCE, HONEYPOT, 80, Fate.COMPLETED, 5, 400, 10)))
        .containsExactly(attack(SUSPECT, Category.OTHER, 95), Entry.confirmation(SUSPECT, true));
  }

  @Test
  void ofAllThatTheMeshAccusesOnlyPartnersAreConfirmedAndOnce() {
    for (Prefix prefix : List.of(SUSPECT, PARTNER, Prefix.parse("192.0.0.0/16"))) {
      detectors.vouching().accused(prefix);
    }
    assertThat(detectors.answerTheMesh(NOW)).containsExactly(Entry.confirmation(PARTNER, false));
    detectors.vouching().accused(PARTNER);
    assertThat(detectors.answerTheMesh(NOW + 1_000)).isEmpty();
  }

  @Test
  void watchesOfAPartnersAddressesDoNotHoldUpTheWordForItsNetwork() {
    detectors = withWidePartner();
    IntStream.range(0, 20_000).forEach(i -> detectors.vouching().accused(inWidePartner(i, 32)));
    detectors.answerTheMesh(NOW);
    Prefix smeared = inWidePartner(60_000, 24);
    detectors.vouching().accused(smeared);
    assertThat(detectors.answerTheMesh(NOW + 1_000)).contains(Entry.confirmation(smeared, false));
  }

  @Test
  void aBlockedPartnerIsConfirmedAtOnceAndAfreshWhateverIsOnWatch() {
    detectors = withWidePartner();
    IntStream.range(0, 20_000).forEach(i -> detectors.vouching().accused(inWidePartner(i, 32)));
    Entry first = Entry.confirmation(inWidePartner(0, 32), false);
    Entry last = Entry.confirmation(inWidePartner(19_999, 32), false);
    assertThat(detectors.answerTheMesh(NOW)).contains(first).doesNotContain(last);

    detectors.vouching().blocked(first.prefix());
    detectors.vouching().blocked(last.prefix());
    detectors.vouching().blocked(SUSPECT);
    assertThat(detectors.answerTheMesh(NOW)).containsExactly(first, last);
  }

  @Test
  void aWatchBringsOutATraceOnceAndAtItsOwnConfidence() {
    assertThat(see(13, _ -> login(SOURCE, Fate.COMPLETED))).isEmpty();
    assertThat(detectors.answerTheMesh(NOW)).isEmpty();
    assertThat(watch(SUSPECT, NOW)).containsExactly(attack(SUSPECT, Category.BRUTEFORCE, 65));
    assertThat(watch(SUSPECT, NOW)).isEmpty();
  }

  @Test
  void aWatchBringsOutNoFaintTraceAndNoOldOne() {
    see(9, _ -> login(SOURCE, Fate.COMPLETED));
    assertThat(watch(SUSPECT, NOW)).isEmpty();
    see(4, _ -> login(SOURCE, Fate.COMPLETED));
    assertThat(watch(SUSPECT, NOW + 601_000)).isEmpty();
  }

  @Test
  void aTraceThatComesAfterItsWatchIsFoundByAsking() throws InterruptedException {
    watch(SUSPECT, NOW);
    see(13, _ -> login(SOURCE, Fate.COMPLETED));
    assertThat(detectors.secondLook().awaitQuestion()).isEqualTo(SUSPECT);
    detectors.secondLook().answered(SUSPECT, true);
    assertThat(detectors.answerTheMesh(NOW)).hasSize(1);
    assertThat(detectors.secondLook().hasQuestions()).isFalse();
  }

  @Test
  void watchesOnWhatTheSensorNeverSawSpendNoBudget() {
    see(13, _ -> login(SOURCE, Fate.COMPLETED));
    assertThat(IntStream.range(0, 100_000).mapToObj(i -> watch(around(forged(i)), NOW)))
        .allMatch(List::isEmpty);
    assertThat(watch(SUSPECT, NOW)).hasSize(1);
  }

  @Test
  void forgedTracesKeepToTheBudgetAndNeverGoBeforeAProvenOne() {
    see(13, _ -> login(SOURCE, Fate.COMPLETED));
    int forgeries = SecondLook.ROOM + 1_000;
    see(forgeries * 16, i -> refused(forged(i / 16), i, NOW));
    IntStream.range(0, forgeries).forEach(i -> detectors.secondLook().watched(around(forged(i))));
    assertThat(detectors.answerTheMesh(NOW)).hasSize(SecondLook.BURST);
    assertThat(watch(SUSPECT, NOW + 1_000))
        .hasSize(SecondLook.VERDICTS_PER_SECOND)
        .startsWith(attack(SUSPECT, Category.BRUTEFORCE, 65));
  }

  @Test
  void afterARestartStrongerEvidenceThanTheLastVerdictsIsNewsAndTheSameIsNot() {
    var strong = new Alert(NOW, SOURCE, SERVER, Category.SCAN, 90);
    var weak = new Alert(NOW + 305_000, SOURCE, SERVER, Category.SCAN, 60);
    for (Alert alert : List.of(strong, weak)) {
      detectors.see(alert);
      assertThat(detectors.conclude()).hasSize(1);
    }
    var restarted = withHome("203.0.113.0/24");
    restarted.recall(detectors.toldTimes(NOW + 400_000));
    List.of(strong, weak).forEach(restarted::seeAgain);

    restarted.see(new Alert(NOW + 390_000, SOURCE, SERVER, Category.SCAN, 60));
    assertThat(restarted.conclude()).isEmpty();
    restarted.see(new Alert(NOW + 400_000, SOURCE, SERVER, Category.SCAN, 90));
    assertThat(restarted.conclude()).containsExactly(attack(SUSPECT, Category.SCAN, 90));
  }

  private List<Entry> see(int count, IntFunction<Flow> flows) {
    IntStream.range(0, count).mapToObj(flows).forEach(detectors::see);
    return detectors.conclude();
  }

  @Test
  void aNewKeyIsSavedAndAnUnsavedOneIsTakenForAnother() {
    detectors.see(new Alert(NOW, SOURCE, SERVER, Category.SCAN, 90));
    assertThat(detectors.conclude()).hasSize(1);
    Detectors restarted = withHome("203.0.113.0/24");
    restarted.recall(detectors.toldTimes(NOW));
    restarted.seeAgain(new Alert(NOW, SOURCE, SERVER, Category.SCAN, 90));
    restarted.reportAs("new", NOW + 1_000);
    restarted.see(new Alert(NOW + 2_000, SOURCE, SERVER, Category.SCAN, 90));
    assertThat(restarted.conclude()).hasSize(1);
    assertThat(restarted.takeUnsavedTimes()).isTrue();
  }

  private List<Entry> watch(Prefix prefix, long nowMillis) {
    detectors.secondLook().watched(prefix);
    return detectors.answerTheMesh(nowMillis);
  }

  private static Detectors withHome(String... home) {
    return new Detectors(
        new Networks(
            new Allowlist(Stream.of(home).map(Prefix::parse).toList()),
            new Allowlist(List.of(PARTNER)),
            new Allowlist(List.of(HONEYPOT)),
            24,
            48));
  }

  private static Detectors withWidePartner() {
    var none = new Allowlist(List.of());
    return new Detectors(
        new Networks(none, new Allowlist(List.of(inWidePartner(0, 16))), none, 24, 48));
  }

  private static Prefix inWidePartner(int address, int length) {
    return Prefix.v4((100 << 24) + address, 32).widenedTo(length);
  }

  private static Prefix forged(int number) {
    return Prefix.v4((11 << 24) + (number << 8), 32);
  }

  private static Prefix around(Prefix firstAddress) {
    return new Prefix(false, firstAddress.high(), 0, 24);
  }

  private static Flow refused(Prefix source, int port, long atMillis) {
    return new Flow(atMillis, source, SERVER, port, Fate.REFUSED, 1, 44, 0);
  }

  private static Flow login(Prefix source, Fate fate) {
    return new Flow(NOW, source, SERVER, 22, fate, 14, 1_900, 2_400);
  }

  private static Entry attack(Prefix prefix, Category category, int confidence) {
    return new Entry(Kind.ATTACK, prefix, category, confidence);
  }
}
