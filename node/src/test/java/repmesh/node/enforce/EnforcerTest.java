package repmesh.node.enforce;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.core.decision.state.State.BLOCK;
import static repmesh.core.decision.state.State.LOCAL;
import static repmesh.core.decision.state.State.NONE;
import static repmesh.core.decision.state.State.WATCH;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.awaitility.Awaitility;
import org.awaitility.core.ThrowingRunnable;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.decision.state.Allowlist;
import repmesh.core.decision.state.State;
import repmesh.core.log.entry.Prefix;
import repmesh.node.config.Enforcing;
import repmesh.node.config.Limiting;
import repmesh.node.enforce.device.BouncerLimits;
import repmesh.node.enforce.device.Bouncers;
import repmesh.node.enforce.device.CidrList;
import repmesh.node.enforce.device.Device;
import repmesh.node.enforce.device.Uptime;

/** An enforcer and its thread, with a device in memory. */
final class EnforcerTest {
  private static final Prefix A = Prefix.parse("10.0.1.0/24");
  private static final Prefix B = Prefix.parse("10.0.2.0/24");
  private static final Prefix C = Prefix.parse("2001:db8::/48");
  private static final long HOUR_MILLIS = 3_600_000;

  private final Memory device = new Memory();
  private final Map<Prefix, Double> supports = new ConcurrentHashMap<>();
  private final List<Enforcer> started = new ArrayList<>();
  private List<Prefix> allowedAtStart = List.of();

  @TempDir Path folder;

  @AfterEach
  void stop() throws InterruptedException {
    for (Enforcer enforcer : started) {
      enforcer.stop();
    }
  }

  @Test
  void aDeviceThatBlocksGetsNoLimitEvenIfItsPlanHasThem() throws InterruptedException {
    var target = new Enforcing.ToBouncers(List.of("key"), List.of(), List.of());
    var plan =
        new Enforcing.Plan(
            "test", false, Set.of(State.EARLY, State.LIMIT), Enforcing.NO_CAP, target);
    var bans = new Bouncers(target, 60_000);
    for (Device one :
        List.of(bans, new BouncerLimits(target, 60_000, Limiting.USUAL, bans).device())) {
      var ledger =
          new DeviceLedger(folder.resolve("a" + one.limits()), folder.resolve("b" + one.limits()));
      var each = new Enforcer(plan, one, ledger, 60_000, new Weigher.Scales(Runnable::run, _ -> 0));
      each.changed(A, NONE, State.LIMIT);
      each.changed(B, NONE, State.DENIED);
      each.changed(C, NONE, State.EARLY);
      each.start();
      assertThat(each.pieces().join()).hasSameElementsAs(one.limits() ? List.of(A) : List.of(B, C));
      each.stop();
    }
  }

  @Test
  void anEarlyBlockStaysWhenTheSensorAccusesItToo() {
    var plan =
        new Enforcing.Plan(
            "test",
            false,
            Set.of(BLOCK, State.EARLY),
            Enforcing.NO_CAP,
            new Enforcing.ToNftables(""));
    var ledger = new DeviceLedger(folder.resolve("ledger"), folder.resolve("spare"));
    var enforcer =
        new Enforcer(plan, device, ledger, HOUR_MILLIS, new Weigher.Scales(Runnable::run, _ -> 0));
    started.add(enforcer);
    enforcer.changed(A, WATCH, State.EARLY);
    enforcer.changed(A, State.EARLY, LOCAL);
    enforcer.start();
    assertThat(enforcer.pieces().join()).containsExactly(A);

    enforcer.changedBeneathLocal(A, State.EARLY, WATCH);
    enforcer.changedBeneathLocal(B, WATCH, State.EARLY);
    assertThat(enforcer.pieces().join()).containsExactly(B);
  }

  /** The policy arrives after the start, so its allows come as additions. */
  @Test
  void afterALostDiskAnUnrelatedAllowOfThePolicyFlushesNothing() throws InterruptedException {
    device.held.add(A);
    Enforcer enforcer = start();
    enforcer.allowByPolicy(new Allowlist(List.of(C)), List.of(C));
    enforcer.stop();
    assertThat(device.held).containsOnly(A);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void butWhatThePolicyAllowsIsFreed(boolean readable) {
    device.readable = readable;
    device.held.addAll(List.of(A, C));
    start().allowByPolicy(new Allowlist(List.of(C)), List.of(C));
    soonHolds(A);
  }

  @Test
  void aFreshNodeTakesBackALiftedBlockAndKeepsItsOwnUntilItHasCaughtUp() throws Exception {
    Enforcer first = start();
    List.of(A, B, C).forEach(prefix -> first.changed(prefix, NONE, LOCAL));
    soonHolds(A, B, C);
    first.changed(A, LOCAL, BLOCK);
    first.stop();

    Enforcer next = start();
    next.trustPooledBlocksIn(0);
    soonHolds(B, C);
    next.changed(B, NONE, LOCAL);
    assertThat(next.pieces().join()).containsOnly(B, C);
    next.changed(B, LOCAL, NONE);
    soonHolds(C);
    next.caughtUp();
    soonHolds();
  }

  @Test
  void theBlackholeOfALongerRouteOutlastsRestartsUntilItIsAllowed() throws InterruptedException {
    Prefix route = Prefix.parse("10.0.1.0/26");
    device.bgp = true;
    device.route = route;
    Enforcer first = start();
    first.changed(A, NONE, BLOCK);
    soonHolds(A, route);
    first.stop();

    Enforcer second = start();
    second.changed(A, NONE, BLOCK);
    second.caughtUp();
    second.stop();
    assertThat(device.removals).hasValue(0);

    allowedAtStart = List.of(Prefix.parse("10.0.1.0/25"));
    start();
    soonHolds(Prefix.parse("10.0.1.128/25"));
  }

  @Test
  void oneWhoseThreadHasDiedSaysSoAndOneWhoseDeviceIsBrokenLives() {
    device.broken = true;
    var plan = new Enforcing.Plan("test", false, Set.of(BLOCK), 1, new Enforcing.ToNftables(""));
    var ledger = new DeviceLedger(folder.resolve("ledger"), folder.resolve("spare"));
    var scales =
        new Weigher.Scales(
            Runnable::run,
            _ -> {
              throw new IllegalStateException("planted");
            });
    var enforcer = new Enforcer(plan, device, ledger, HOUR_MILLIS, scales);
    started.add(enforcer);
    enforcer.start();
    soon(() -> assertThat(enforcer.health().problem()).contains("unplugged"));
    assertThat(enforcer.hasDied()).isFalse();

    enforcer.changed(A, NONE, BLOCK);
    soon(() -> assertThat(enforcer.hasDied()).isTrue());
    assertThat(enforcer.health().problem()).contains("restart the node");
  }

  @Test
  void onlyTheChosenStatesReachTheDevice() {
    Enforcer enforcer = start();
    enforcer.changed(A, NONE, WATCH);
    enforcer.changed(B, NONE, LOCAL);
    enforcer.changed(C, WATCH, BLOCK);
    soonHolds(B, C);
    enforcer.changed(B, LOCAL, WATCH);
    soonHolds(C);
  }

  @Test
  void aRestartTakesNothingBackUntilTheNodeHasCaughtUp() throws InterruptedException {
    leaveEnforced(A, B);
    Enforcer next = start();
    next.changed(C, NONE, LOCAL);
    soonHolds(A, B, C);
    assertThat(device.removals).hasValue(0);

    next.changed(A, NONE, BLOCK);
    next.caughtUp();
    soonHolds(A, C);
    assertThat(device.removals).hasValue(1);
  }

  @Test
  void theAllowlistAppliesToWhatIsInheritedEvenIfTheNodeNeverCatchesUp()
      throws InterruptedException {
    leaveEnforced(A, B);
    start().allow(new Allowlist(List.of(Prefix.parse("10.0.1.0/25"), B)));
    soonHolds(Prefix.parse("10.0.1.128/25"));
  }

  @Test
  void whatIsInheritedLapsesWithItsLease() throws InterruptedException {
    leaveEnforced(A);
    start(false, Enforcing.NO_CAP, 300);
    soonHolds();
  }

  @Test
  void withNoLedgerStraysStayUntilTheNodeHasCaughtUp() {
    device.held.add(A);
    Enforcer enforcer = start();
    enforcer.changed(B, NONE, LOCAL);
    soonHolds(A, B);
    enforcer.caughtUp();
    soonHolds(B);
  }

  @Test
  void withNoLedgerAnAllowedNetworkIsCutOutOfWhatTheDeviceHolds() {
    device.readable = true;
    device.held.addAll(List.of(A, B));
    Enforcer enforcer = start();
    List<Prefix> half = List.of(Prefix.parse("10.0.1.0/25"));
    enforcer.allow(new Allowlist(half), half);
    soonHolds(Prefix.parse("10.0.1.128/25"), B);
  }

  @Test
  void withNoLedgerADeviceThatCannotBeReadIsSweptOnceANetworkIsAllowed() {
    device.held.add(A);
    Enforcer enforcer = start();
    enforcer.allow(new Allowlist(List.of(C)));
    enforcer.changed(B, NONE, LOCAL);
    soonHolds(A, B);
    enforcer.allow(new Allowlist(List.of(A, C)), List.of(A));
    soonHolds(B);
  }

  @Test
  void afterALostDiskANetworkOfTheConfigIsFreedAtADeviceThatCannotBeRead()
      throws InterruptedException, IOException {
    leaveEnforced(A, B, C);
    Files.delete(folder.resolve("ledger"));
    Enforcer enforcer = start();
    enforcer.allow(
        new Allowlist(List.of(Prefix.parse("10.0.0.0/23"), Prefix.parse("10.0.2.0/25"))));
    enforcer.stop();

    assertThat(device.held).containsOnly(Prefix.parse("10.0.2.128/25"), C);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void ifBothLedgersAreLostWhatHoldsItIsTakenBack(boolean sweepable) throws InterruptedException {
    device.sweepable = sweepable;
    device.held.addAll(List.of(A, B));
    allowedAtStart = List.of(Prefix.parse("10.0.1.7/32"));
    start().stop();

    assertThat(device.held).containsOnly(B);
  }

  @Test
  void whatLiesInsideItStaysUntilTheNodeHasCaughtUp() throws InterruptedException {
    device.held.addAll(List.of(C, B));
    allowedAtStart = List.of(Prefix.parse("2001:db8::/32"));
    start().stop();
    assertThat(device.held).containsOnly(B, C);

    Enforcer next = start();
    next.changed(B, NONE, BLOCK);
    next.changed(C, NONE, BLOCK);
    next.caughtUp();
    soonHolds(B);
  }

  @Test
  void whileTheLedgerHangsTheDeviceIsServedAndAfterwardsTheLedgerCatchesUp() throws Exception {
    device.readable = true;
    Enforcer enforcer = start();
    enforcer.changed(A, NONE, BLOCK);
    soonHolds(A);
    Path ledger = folder.resolve("ledger");
    soon(() -> assertThat(ledger).exists());
    Files.delete(ledger);
    makePipe(ledger);

    enforcer.changed(B, NONE, BLOCK);
    enforcer.allow(new Allowlist(List.of(A)), List.of(A));
    soonHolds(B);
    enforcer.changed(C, NONE, BLOCK);
    soonHolds(B, C);

    Path pipe = Files.move(ledger, folder.resolve("pipe"));
    Files.createFile(ledger);
    try (var _ = new RandomAccessFile(pipe.toFile(), "rw")) {
      soon(() -> assertThat(ledger).content().contains("+" + C));
    }
  }

  @Test
  void aListWhoseDiskHangsSaysSoAndCanStillBeFetched() throws Exception {
    makePipe(folder.resolve(".list.new"));
    var target = new Enforcing.ToList(folder.resolve("list"), "{}", List.of());
    var list = new CidrList(target);
    var enforcer =
        new Enforcer(
            new Enforcing.Plan("list", false, Set.of(BLOCK), Enforcing.NO_CAP, target),
            list,
            new DeviceLedger(folder.resolve("ledger"), folder.resolve("spare")),
            HOUR_MILLIS,
            new Weigher.Scales(Runnable::run, _ -> 0.0));
    started.add(enforcer);
    enforcer.changed(A, NONE, BLOCK);
    enforcer.changed(B, NONE, BLOCK);
    enforcer.caughtUp();
    enforcer.start();
    soon(() -> assertThat(enforcer.obstacle()).contains("may still drop it"));
    enforcer.allow(new Allowlist(List.of(A)), List.of(A));

    assertThat(enforcer.pieces()).succeedsWithin(5, TimeUnit.SECONDS).isEqualTo(List.of(B));
    Path pipe = Files.move(folder.resolve(".list.new"), folder.resolve("pipe"));
    try (var _ = new RandomAccessFile(pipe.toFile(), "rw")) {
      soon(() -> assertThat(folder.resolve("list")).hasContent(B + "\n"));
    }
  }

  @Test
  void withNoLedgerBouncersAreToldToLiftWhateverMayHoldAnAllowedAddress() {
    device.sweepable = false;
    device.held.addAll(List.of(A, B));
    Enforcer enforcer = start();
    List<Prefix> address = List.of(Prefix.parse("10.0.1.7/32"));
    enforcer.allow(new Allowlist(address), address);
    soonHolds(B);
    assertThat(enforcer.obstacle()).contains("restart the bouncers");
  }

  @Test
  void withNoLedgerBouncersAreToldToLiftABanInsideAnAllowedNetwork() throws InterruptedException {
    device.sweepable = false;
    leaveEnforced(A);
    assertThat(folder.resolve("ledger").toFile().delete()).isTrue();
    Enforcer enforcer = start();
    List<Prefix> network = List.of(Prefix.parse("10.0.0.0/16"));
    enforcer.allow(new Allowlist(network), network);
    enforcer.stop();

    assertThat(device.held).isEmpty();
  }

  @Test
  void guessesForALongAllowlistComeAFewAtATimeAndTheLikeliestFirst() throws InterruptedException {
    allowedAtStart = IntStream.range(0, 800).mapToObj(i -> Prefix.v4((i << 16) + 7, 32)).toList();
    var bouncers =
        new Bouncers(new Enforcing.ToBouncers(List.of("key"), List.of(), List.of()), HOUR_MILLIS);

    start(bouncers, false, Enforcing.NO_CAP, HOUR_MILLIS).stop();

    var told = bouncers.poll(new Bouncers.Client(0, "::1", "any", true), 1, false, 0).deleted();
    assertThat(told.size()).isLessThan(2_000);
    assertThat(told.stream().filter(it -> it.prefix().length() == 24).count()).isEqualTo(800);
  }

  @Test
  void alsoIfTheDataFolderIsAnOldCopy() throws InterruptedException, IOException {
    device.sweepable = false;
    leaveEnforced(A, B);
    Files.writeString(folder.resolve("ledger"), "+10.0.2.0/24;\n");
    assertThat(folder.resolve("ledger").toFile().setLastModified(1_000)).isTrue();
    Enforcer enforcer = start();
    List<Prefix> network = List.of(Prefix.parse("10.0.0.0/23"));
    enforcer.allow(new Allowlist(network), network);
    enforcer.stop();

    assertThat(device.held).containsOnly(B);
  }

  @Test
  void evenIfThatCopyWasPutBackWithTodaysDate() throws InterruptedException, IOException {
    device.sweepable = false;
    leaveEnforced(A, B);
    Path ledger = Files.writeString(folder.resolve("ledger"), "@1000;\n+10.0.2.0/24;\n");
    assertThat(ledger.toFile().setLastModified(System.currentTimeMillis() + 1_000)).isTrue();
    Enforcer enforcer = start();
    List<Prefix> network = List.of(Prefix.parse("10.0.0.0/23"));
    enforcer.allow(new Allowlist(network), network);
    enforcer.stop();

    assertThat(device.held).containsOnly(B);
  }

  @Test
  void anOldCopyOfTheDataFolderNeitherFlushesADeviceNorBringsBackABlock()
      throws InterruptedException, IOException {
    device.readable = true;
    leaveEnforced(A);
    Files.writeString(folder.resolve("ledger"), "@1000;\n+10.0.2.0/24;\n");
    start().stop();

    assertThat(device.held).containsOnly(A);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void norDoOldCopiesOfBothLedgers(boolean readable) throws InterruptedException, IOException {
    device.readable = readable;
    device.held.addAll(List.of(A, C));
    putBackLedgers(1_000, "-" + C + "@1000;\n+" + A + ";\n+" + B + ";\n");
    start().stop();
    assertThat(device.held).containsOnly(A, C);

    Enforcer next = start();
    assertThat(next.isPartial()).isTrue();
    next.changed(A, NONE, BLOCK);
    next.caughtUp();
    soonHolds(A);
  }

  @Test
  void whenTheirLeaseEndsOnlyWhatTheyNameGoes() throws InterruptedException, IOException {
    device.held.addAll(List.of(A, B));
    putBackLedgers(System.currentTimeMillis() - HOUR_MILLIS + 2_000, "+" + B + ";\n");
    Enforcer enforcer = start();
    soon(() -> assertThat(device.held).doesNotContain(B));
    enforcer.stop();

    assertThat(device.held).containsOnly(A);
  }

  @Test
  void aListThatIsNewerThanBothLedgersIsKept() throws InterruptedException, IOException {
    putBackLedgers(1_000, "+" + A + ";\n");
    Path list = Files.writeString(folder.resolve("list"), A + "\n" + B + "\n");
    startList(List.of()).stop();

    assertThat(list).hasContent(A + "\n" + B + "\n");
  }

  @Test
  void afterAnOutageOfOverALeaseAListStaysUntilTheNodeHasCaughtUp()
      throws InterruptedException, IOException {
    putBackLedgers(1_000, "+" + A + ";\n");
    Path list = Files.writeString(folder.resolve("list"), A + "\n");
    startList(List.of()).stop();
    assertThat(list).hasContent(A + "\n");

    startList(List.of()).caughtUp();
    soon(() -> assertThat(list).isEmptyFile());
  }

  /** The list and the ledgers are those of the test above, but the node was down for a moment. */
  @Test
  void aListThatHasGainedNothingSinceTheBackupIsKeptToo() throws InterruptedException, IOException {
    Enforcer first = startList(List.of());
    first.changed(A, NONE, BLOCK);
    first.caughtUp();
    soon(() -> assertThat(folder.resolve("list")).hasContent(A + "\n"));
    first.stop();
    putBackLedgers(1_000, "+" + A + ";\n");
    startList(List.of()).stop();

    assertThat(folder.resolve("list")).hasContent(A + "\n");
  }

  @ParameterizedTest
  @ValueSource(longs = {-60_000, 1_000})
  void whatIsBlockedAfterTheLeaseHasEndedOutlastsARestart(long leftMillis) throws Exception {
    putBackLedgers(System.currentTimeMillis() - HOUR_MILLIS + leftMillis, "+" + A + ";\n");
    Path list = Files.writeString(folder.resolve("list"), A + "\n");
    Enforcer first = startList(List.of());
    String kept = leftMillis < 0 ? A + "\n" : "";
    soon(() -> assertThat(list).hasContent(kept));
    first.changed(B, NONE, LOCAL);
    soon(() -> assertThat(list).hasContent(kept + B + "\n"));
    first.stop();
    Enforcer second = startList(List.of());
    second.stop();

    assertThat(list).hasContent(kept + B + "\n");
    assertThat(second.isPartial()).isTrue();
  }

  @Test
  void onANewMachineNoEmptyListIsWrittenBeforeTheNodeHasCaughtUp() throws InterruptedException {
    startList(List.of()).stop();
    assertThat(folder.resolve("list")).doesNotExist();

    startList(List.of()).caughtUp();
    soon(() -> assertThat(folder.resolve("list")).isEmptyFile());
  }

  @Test
  void norIsAPartOfOneReloadedEvenAfterARestart() throws InterruptedException {
    Path remote = folder.resolve("remote");
    List<String> reload = List.of("cp", folder.resolve("list").toString(), remote.toString());
    Enforcer first = startList(reload);
    first.changed(A, NONE, LOCAL);
    first.stop();
    Enforcer second = startList(reload);
    assertThat(second.isPartial()).isTrue();
    second.stop();
    assertThat(remote).doesNotExist();

    Enforcer third = startList(reload);
    third.changed(B, NONE, BLOCK);
    third.caughtUp();
    soon(() -> assertThat(remote).hasContent(B + "\n"));
    third.stop();
    assertThat(startList(reload).isPartial()).isFalse();
  }

  @Test
  void aLongListThatWasLostWithTheDataFolderComesBackWhole() throws IOException {
    var lines = new StringBuilder("@" + System.currentTimeMillis() + ";\n");
    for (int i = 0; i < 5_000; i++) {
      lines.append('+').append(Prefix.v4(i << 8, 24)).append(";\n");
    }
    Files.writeString(folder.resolve("spare"), lines);
    startList(List.of("sh", "-c", "cd \"$0\" && wc -l <list >>seen", folder.toString()));

    soon(() -> assertThat(folder.resolve("seen")).exists().content().contains("5000"));
    assertThat(folder.resolve("seen")).content().startsWith("5000");
  }

  @Test
  void unlessANetworkIsAllowed() {
    Enforcer enforcer = startList(List.of("true"));
    enforcer.changed(B, NONE, LOCAL);
    enforcer.allow(new Allowlist(List.of(A)), List.of(A));
    soon(() -> assertThat(folder.resolve("list")).hasContent(B + "\n"));
  }

  @Test
  void norDoesAProgramThatWatchesTheFileGetAPart() throws InterruptedException {
    Enforcer enforcer = startList(List.of());
    enforcer.changed(A, NONE, LOCAL);
    soon(() -> assertThat(folder.resolve("ledger")).exists());
    Thread.sleep(300); // Three of the list's turns to write.
    enforcer.stop();

    assertThat(folder.resolve("list")).doesNotExist();
  }

  @ParameterizedTest
  @ValueSource(strings = {"ledger", "ledger spare"})
  void aLostDiskAndThenARestartDoNotFlushBird(String lost) throws Exception {
    device.bgp = true;
    leaveEnforced(A);
    for (String name : lost.split(" ", -1)) {
      Files.delete(folder.resolve(name));
    }
    start().stop();
    assertThat(device.held).containsOnly(A);

    Enforcer next = start();
    next.changed(B, NONE, LOCAL);
    soonHolds(A, B);
    next.caughtUp();
    soonHolds(B);
  }

  @Test
  void withTheSecondLedgerBirdMayBeToldSomethingInBetween() throws Exception {
    device.bgp = true;
    leaveEnforced(A);
    Files.delete(folder.resolve("ledger"));
    Enforcer enforcer = start();
    enforcer.changed(B, NONE, LOCAL);
    enforcer.stop();

    assertThat(device.held).containsOnly(A, B);
  }

  @Test
  void bouncersKeepWhatAnOldBackupNamesUntilItIsAllowedOrTheNodeHasCaughtUp() throws IOException {
    device.sweepable = false;
    device.held.addAll(List.of(A, B, C));
    putBackLedgers(1_000, "+" + A + ";\n+" + B + ";\n+" + C + ";\n");
    allowedAtStart = List.of(Prefix.parse("2001:db8::/32"));
    Enforcer enforcer = start();
    soonHolds(A, B);

    enforcer.changed(A, NONE, BLOCK);
    enforcer.caughtUp();
    soonHolds(A);
  }

  @Test
  void whatNoLedgerNamesIsFreedAtAStartIfItIsAllowed() throws InterruptedException {
    device.readable = true;
    leaveEnforced(A);
    device.held.addAll(List.of(B, C));
    allowedAtStart = List.of(B);
    start().stop();

    assertThat(device.held).containsOnly(A, C);
  }

  @Test
  void aBouncerThatSleepsThroughSeveralRestartsStillHearsOfALift() throws InterruptedException {
    device.sweepable = false;
    leaveEnforced(A, B);
    for (Prefix blocked : List.of(B, C)) {
      Enforcer run = start();
      run.changed(blocked, NONE, BLOCK);
      run.caughtUp();
      run.stop();
    }
    device.held.add(A);
    start();
    soonHolds(C);
  }

  @Test
  void nothingIsInheritedFromShadowMode() throws InterruptedException {
    Enforcer shadow = start(true, Enforcing.NO_CAP, HOUR_MILLIS);
    shadow.changed(A, NONE, BLOCK);
    shadow.stop();
    Enforcer next = start();
    next.changed(B, NONE, BLOCK);
    next.stop();
    assertThat(device.held).containsOnly(B);
  }

  @Test
  void theLedgerOfAnOlderVersionIsRead() throws IOException {
    device.held.add(B);
    Files.writeString(folder.resolve("ledger"), "+10.0.2.0/24;\n-10.0.2.0/24;\n+10.0.1.0/24;\n");
    start();
    soonHolds(A);
  }

  @Test
  void aLineOfTheLedgerThatWasCutShortIsNotTakenForAWiderPrefix() throws IOException {
    Files.writeString(folder.resolve("ledger"), "+10.0.1.0/24;\n+2001:db8::/112;\n+2001:db8::/64");
    start();
    soonHolds(A, Prefix.parse("2001:db8::/112"));
  }

  @Test
  void aBrokenDeviceShowsAndGetsWhatItMissedOnceItWorks() {
    Enforcer enforcer = start();
    enforcer.changed(A, NONE, BLOCK);
    soonHolds(A);

    device.broken = true;
    enforcer.changed(A, BLOCK, NONE);
    soon(() -> assertThat(enforcer.health().problem()).isEqualTo("it is unplugged"));
    enforcer.changed(B, NONE, BLOCK);
    soon(() -> assertThat(enforcer.health().failures()).isGreaterThan(1));

    device.broken = false;
    soonHolds(B);
    soon(() -> assertThat(enforcer.health().problem()).isNull());
  }

  @Test
  void aDeviceThatHangsDoesNotHoldUpWhoeverTellsOfChanges() {
    Enforcer enforcer = start();
    device.turn.acquireUninterruptibly();
    enforcer.changed(A, NONE, BLOCK);
    soon(() -> assertThat(device.turn.hasQueuedThreads()).isTrue());
    for (int i = 0; i < 100_000; i++) {
      enforcer.changed(Prefix.v4(i, 32), NONE, BLOCK);
      enforcer.changed(Prefix.v4(i, 32), BLOCK, NONE);
    }
    enforcer.changed(B, NONE, BLOCK);
    device.turn.release();
    soonHolds(A, B);
    assertThat(device.removals).hasValue(0);
  }

  @Test
  void anEnforcerThatHangsShowsUntilItGoesOn() {
    Enforcer enforcer = start();
    device.turn.acquireUninterruptibly();
    enforcer.changed(A, NONE, BLOCK);
    soon(() -> assertThat(device.turn.hasQueuedThreads()).isTrue());
    long laterMillis = Uptime.millis() + Enforcer.HUNG_MILLIS + 1;

    assertThat(enforcer.health(laterMillis).problem()).contains("has hung");
    device.turn.release();
    soon(() -> assertThat(enforcer.health(laterMillis).problem()).isNull());
  }

  @Test
  void leasesAreRenewed() {
    start(false, Enforcing.NO_CAP, 150).changed(A, NONE, BLOCK);
    soon(() -> assertThat(device.additions).hasValueGreaterThan(4));
  }

  @Test
  void aCapFollowsSupportAsItChanges() {
    supports.putAll(Map.of(A, 0.25, B, 0.6, C, 0.4));
    Enforcer enforcer = start(false, 2, HOUR_MILLIS);
    List.of(A, B, C).forEach(prefix -> enforcer.changed(prefix, NONE, BLOCK));
    soonHolds(B, C);
    supports.put(A, 0.9);
    soonHolds(A, B);
    soon(() -> assertThat(enforcer.health().overCap()).isEqualTo(1));
  }

  @Test
  void inShadowTheDeviceIsEmptiedAndTheSelectionCanStillBeSeen() throws InterruptedException {
    leaveEnforced(A);
    Enforcer enforcer = start(true, Enforcing.NO_CAP, HOUR_MILLIS);
    enforcer.changed(B, NONE, BLOCK);
    enforcer.caughtUp();
    assertThat(enforcer.pieces().join()).containsExactly(B);
    enforcer.stop();
    assertThat(device.held).isEmpty();
  }

  @Test
  void aDeviceThatCannotBeSweptGetsLiftsButNoBanWhileTheLedgersDiskHangs() throws Exception {
    device.sweepable = false;
    leaveEnforced(A);
    Path pipe = folder.resolve("spare.new");
    makePipe(pipe);
    Enforcer enforcer = start();
    enforcer.changed(B, NONE, BLOCK);
    enforcer.caughtUp();

    soon(() -> assertThat(enforcer.health().problem()).contains("1 bans wait"));
    assertThat(device.held).isEmpty();

    Path aside = Files.move(pipe, folder.resolve("aside"));
    try (var _ = new RandomAccessFile(aside.toFile(), "rw")) {
      soonHolds(B);
    }
    assertThat(folder.resolve("spare")).content().contains("+" + B + ";");
    soon(() -> assertThat(enforcer.health().problem()).isNull());
  }

  @Test
  void whileThePolicyIsUnknownNothingIsAddedOrSweptEvenAfterALease() {
    device.held.add(C);
    var plan =
        new Enforcing.Plan(
            "test", false, Set.of(BLOCK), Enforcing.NO_CAP, new Enforcing.ToNftables(""));
    var ledger = new DeviceLedger(folder.resolve("ledger"), folder.resolve("spare"));
    var enforcer = new Enforcer(plan, device, ledger, 3, new Weigher.Scales(Runnable::run, _ -> 0));
    started.add(enforcer);
    enforcer.waitFor(
        "it adds no block until this new node has been fresh, since the policy may allow it");
    List.of(A, B).forEach(prefix -> enforcer.changed(prefix, NONE, BLOCK));
    enforcer.start();
    soon(() -> assertThat(enforcer.health().problem()).contains("policy"));
    enforcer.changed(B, BLOCK, NONE);
    assertThat(enforcer.pieces().join()).isEmpty();
    assertThat(enforcer.isPartial()).isTrue();
    assertThat(device.held).containsOnly(C);

    enforcer.waitFor(null);
    soonHolds(A);
  }

  /** Whoever opens it to write hangs, until someone opens it to read. */
  private static void makePipe(Path file) throws IOException, InterruptedException {
    assertThat(new ProcessBuilder("mkfifo", file.toString()).start().waitFor()).isZero();
  }

  private void leaveEnforced(Prefix... prefixes) throws InterruptedException {
    Enforcer first = start();
    List.of(prefixes).forEach(prefix -> first.changed(prefix, NONE, BLOCK));
    first.caughtUp();
    first.stop();
    assertThat(device.held).containsOnly(prefixes);
  }

  private void putBackLedgers(long vouchedMillis, String lines) throws IOException {
    for (String name : List.of("ledger", "spare")) {
      Files.writeString(folder.resolve(name), "@" + vouchedMillis + ";\n" + lines);
    }
  }

  private Enforcer startList(List<String> reload) {
    var list = new CidrList(new Enforcing.ToList(folder.resolve("list"), "{}", reload));
    return start(list, false, Enforcing.NO_CAP, HOUR_MILLIS);
  }

  private Enforcer start() {
    return start(false, Enforcing.NO_CAP, HOUR_MILLIS);
  }

  private Enforcer start(boolean shadow, int cap, long leaseMillis) {
    return start(device, shadow, cap, leaseMillis);
  }

  private Enforcer start(Device target, boolean shadow, int cap, long leaseMillis) {
    var plan =
        new Enforcing.Plan("test", shadow, Set.of(BLOCK, LOCAL), cap, new Enforcing.ToNftables(""));
    var scales = new Weigher.Scales(Runnable::run, prefix -> supports.getOrDefault(prefix, 0.0));
    var enforcer =
        new Enforcer(
            plan,
            target,
            new DeviceLedger(folder.resolve("ledger"), folder.resolve("spare")),
            leaseMillis,
            scales);
    started.add(enforcer);
    enforcer.startsWith(allowedAtStart);
    enforcer.allow(new Allowlist(allowedAtStart));
    enforcer.start();
    return enforcer;
  }

  private void soonHolds(Prefix... prefixes) {
    soon(() -> assertThat(Set.copyOf(device.held)).isEqualTo(Set.of(prefixes)));
  }

  static void soon(ThrowingRunnable assertion) {
    Awaitility.await()
        .atMost(Duration.ofSeconds(20))
        .pollInterval(Duration.ofMillis(10))
        .untilAsserted(assertion);
  }

  private static final class Memory implements Device {
    final Set<Prefix> held = ConcurrentHashMap.newKeySet();
    final AtomicInteger additions = new AtomicInteger();
    final AtomicInteger removals = new AtomicInteger();
    final Semaphore turn = new Semaphore(1);
    volatile boolean broken;
    volatile boolean readable;
    volatile boolean sweepable = true;

    /** As BIRD does, it drops at the end of a session what that session has not announced. */
    volatile boolean bgp;

    /** One of its own, which it shows while no blackhole beats it. */
    volatile @Nullable Prefix route;

    private final Set<Prefix> stale = ConcurrentHashMap.newKeySet();

    @Override
    public List<Prefix> takeLongerRoutes() {
      return Stream.ofNullable(route).filter(it -> !held.contains(it)).toList();
    }

    @Override
    public boolean dropsStraysAtClose() {
      return bgp;
    }

    @Override
    public Optional<List<Prefix>> read() {
      return readable ? Optional.of(List.copyOf(held)) : Optional.empty();
    }

    @Override
    public boolean canRead() {
      return readable;
    }

    @Override
    public boolean canSweep() {
      return sweepable;
    }

    @Override
    public void open(long nowMillis) throws IOException {
      check();
      stale.addAll(held);
    }

    @Override
    public void change(List<Prefix> added, List<Prefix> removed, long nowMillis)
        throws IOException {
      check();
      turn.acquireUninterruptibly();
      turn.release();
      additions.addAndGet(added.size());
      held.addAll(added);
      added.forEach(stale::remove);
      drop(removed);
    }

    @Override
    public void sweep(Collection<Prefix> wanted) {
      drop(held.stream().filter(prefix -> sweepable && !wanted.contains(prefix)).toList());
    }

    @Override
    public long tend(long nowMillis) {
      return Long.MAX_VALUE;
    }

    @Override
    public void close() {
      if (bgp) {
        drop(List.copyOf(stale));
      }
      stale.clear();
    }

    private void drop(List<Prefix> prefixes) {
      removals.addAndGet(prefixes.size());
      prefixes.forEach(held::remove);
    }

    private void check() throws IOException {
      if (broken) {
        throw new IOException("it is unplugged");
      }
    }
  }
}
