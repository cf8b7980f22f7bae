package repmesh.core.explain;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static repmesh.core.explain.AskScan.Wanted.GREATEST_STATEMENT;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.bytes.ByteReader;
import repmesh.core.decision.state.State;
import repmesh.core.host.Timing;
import repmesh.core.log.Page;
import repmesh.core.log.PageHeader;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.roster.RefusedException;
import repmesh.core.roster.Rules;
import repmesh.core.status.Condition;
import repmesh.core.testing.Attacks;
import repmesh.core.testing.TestMesh;
import repmesh.core.testing.TestNode;
import repmesh.core.wire.MessageType;

class InquiriesTest {
  static final Prefix TARGET = Prefix.parse("198.51.100.0/24");
  private static final Prefix ADDRESS = Prefix.parse("198.51.100.7/32");
  static final Rules RULES = new Rules(0.21, 20_000, 3_600_000);

  @Test
  void aRenewedBlockIsExplainedByTheQuorumThatRenewedIt() {
    TestMesh mesh = blocked(7, 1, 2);
    long firstMillis = mesh.nowMillis();
    mesh.run(10_000);
    say(mesh, Kind.ATTACK, 100, 2, 3);
    mesh.run(firstMillis + 25_000 - mesh.nowMillis());
    say(mesh, Kind.ATTACK, 100, 3, 4);
    mesh.run(30_000);

    assertThat(provenAccusers(why(mesh, 6))).contains(2, 3);
  }

  @Test
  void aLiveBlockIsExplainedFromItsAccusersLogsAlone() {
    TestMesh mesh = blocked(11, 1, 3);
    mesh.node(5).post(null, Entry.confirmation(TARGET, false));
    mesh.run(1_000);
    Explanation why = why(mesh, 9);

    assertThat(why.subject().prefix()).isEqualTo(TARGET);
    assertThat(why.subject().certified()).isTrue();
    assertThat(provenAccusers(why)).containsExactly(0, 1, 2);
    assertThat(why.support(false)).isEqualTo(1 / 11.0);
    assertThat(why.progress()).isEqualTo(new Explanation.Progress(true, 4, 4, 0));
    Explanation exact = ask(mesh, 9, new Question(ADDRESS, true, false));
    assertThat(exact.subject().state()).isEqualTo(State.NONE);
    assertThat(exact.subject().others()).containsExactly(Map.entry(TARGET, State.BLOCK));
  }

  @Test
  void aBlockIsExplainedAfterItsEvidenceIsGoneAndAcrossARestartAndAWipe() {
    TestMesh mesh = blocked(6, 2, 3);
    List<Statement> live = why(mesh, 5).exhibits().stream().map(Exhibit::said).toList();
    long blockedMillis = mesh.nowMillis();
    mesh.run(RULES.memoryMillis() + 90_000);
    say(mesh, Kind.ATTACK, 100, 0, 1);
    mesh.nodes().forEach(TestNode::cutPower);
    mesh.node(4).data().wipe();
    IntStream.range(1, 6).forEach(seat -> mesh.node(seat).start());
    mesh.awaitAll(30_000, node -> Attacks.isFresh(node) && node.core().hasWholeEvidence());

    for (int node = 1; node < 6; node++) {
      Explanation why = why(mesh, node);
      assertThat(provenAccusers(why)).containsExactly(0, 1, 2);
      assertThat(why.exhibits())
          .map(Exhibit::said)
          .isEqualTo(live)
          .allMatch(said -> said.stampMillis() < blockedMillis);
      assertThat(why.progress().logs()).as("every log was scanned").isGreaterThanOrEqualTo(6);
    }
  }

  @Test
  void aHolderThatDeniesAnExpiredVerdictWhichTheQuorumNeedsIsNotBelieved() {
    TestMesh mesh = blocked(6, 10, 2);
    mesh.run(RULES.memoryMillis() + 90_000);
    mesh.node(5).data().wipe();
    var liar = new ArrayList<Integer>();
    mesh.filter((from, to, frame) -> {
      if (MessageType.of(frame) != MessageType.ASK_SCAN) {
        return true;
      }
      AskScan ask = decode(frame, AskScan::read);
      if (liar.isEmpty() && ask.log() == 0) {
        liar.add(to);
      }
      if (liar.contains(to)) {
        mesh.inject(to, from, new Scanned(ask.id(), null, 0, true));
      }
      return !liar.contains(to);
    });

    assertThat(provenAccusers(why(mesh, 5))).containsExactly(0, 1);
    assertThat(liar).hasSize(1);
  }

  @Test
  void aBlockWithoutACertificateSaysSo() {
    TestMesh mesh = ready(11, 3);
    mesh.cut(seat -> seat < 3);
    say(mesh, Kind.ATTACK, 90, 0, 3);
    Explanation why = why(mesh, 0);

    assertThat(why.subject().state()).isEqualTo(State.LOCAL);
    assertThat(why.subject().certified()).isFalse();
    assertThat(why.exhibits()).hasSize(3);
  }

  @Test
  void aWaitingLiftSaysWhatItLacksAndThatMuchLiftsIt() {
    TestMesh mesh = blocked(11, 4, 3);
    IntStream.range(7, 11).forEach(seat -> mesh.node(seat).kill());
    say(mesh, Kind.CLEAR, 100, 0, 3);
    say(mesh, Kind.ATTACK, 50, 6, 7);
    mesh.run(5_000);
    Subject.WaitingLift lift = Objects.requireNonNull(why(mesh, 0).subject().lift());

    assertThat(lift.lacks().outOfReach()).isEqualTo(4 / 11.0);
    assertThat(lift.lacks().newerAccusers()).isEqualTo(0.5 / 11);
    say(mesh, Kind.CLEAR, 100, 3, (int) Math.ceil(lift.clearNeeded() * 11));
    mesh.awaitAll(10_000, node -> node.stateOf(TARGET) != State.BLOCK);
    assertThat(why(mesh, 0).subject().lift()).isNull();
  }

  /** O7. */
  @Test
  void anAccuserThatIsRetiredSinceIsStillListedAfterARestart() {
    TestMesh mesh = blocked(11, 5, 4);
    mesh.node(5).core().enrol(TestMesh.sign(mesh.founders().roster().retire("sensor-0")), _ -> {});
    mesh.node(0).kill();
    mesh.awaitAll(10_000, node -> node.core().rosterInForce().version() == 2);
    mesh.node(9).kill();
    mesh.node(9).start();
    Attacks.awaitReadyWith(mesh, TARGET);
    Explanation why = why(mesh, 9);

    assertThat(provenAccusers(why)).containsExactly(0, 1, 2, 3);
    assertThat(why.exhibits().getFirst())
        .matches(it -> it.reporter().retired() && it.weight() == 0);
  }

  @ParameterizedTest
  @ValueSource(strings = {"silent", "denies", "forges", "drags on"})
  void aLyingHolderCostsOnlyTime(String lie) {
    TestMesh mesh = blocked(11, 6, 3);
    int asker = 9;
    Page genuine = pageOf(why(mesh, asker).exhibits().getFirst());
    var forged =
        new Page(
            genuine.header(),
            Page.encode(List.of(new Entry(Kind.ATTACK, TARGET, Category.C2, 100))),
            genuine.signed());
    mesh.node(asker).data().wipe();
    var liars = new TreeSet<Integer>();
    mesh.filter((from, to, frame) -> {
      if (MessageType.of(frame) != MessageType.ASK_SCAN
          || (liars.size() == 2 && !liars.contains(to))) {
        return true;
      }
      liars.add(to);
      AskScan ask = decode(frame, AskScan::read);
      switch (lie) {
        case "denies" -> mesh.inject(to, from, new Scanned(ask.id(), null, 0, true));
        case "forges" -> mesh.inject(to, from, new Scanned(ask.id(), forged, 0, true));
        case "drags on" ->
            mesh.inject(to, from, new Scanned(ask.id(), null, ask.fromPage() + 1, true));
        default -> {}
      }
      return false;
    });
    Explanation why = why(mesh, asker);

    assertThat(liars).isNotEmpty();
    assertThat(provenAccusers(why)).containsExactly(0, 1, 2);
    assertThat(why.exhibits()).allMatch(it -> it.said().category() == Category.SCAN);
  }

  @Test
  void aHolderReadsOneSliceATickHoweverMuchIsAskedAndFindsTheLastPageOfALongLog() {
    TestMesh mesh = ready(3, 7);
    Entry[] filler = new Entry[4_000];
    Arrays.fill(filler, new Entry(Kind.ATTACK, Prefix.parse("2001:db8::1/128"), Category.SCAN, 0));
    // Or the index would spare the holder from reading these pages.
    filler[0] = new Entry(Kind.CLEAR, TARGET, Category.SCAN, 0);
    for (int page = 0; page < 20; page++) {
      mesh.node(0).post(null, filler);
      mesh.run(500);
    }
    say(mesh, Kind.ATTACK, 10, 0, 1);
    var answers = new ArrayList<Scanned>();
    mesh.filter((_, _, frame) ->
        MessageType.of(frame) != MessageType.SCANNED || answers.add(decode(frame, Scanned::read)));
    var always = new Criteria(TARGET, true, 0, 0, PageHeader.LIMIT);
    IntStream.range(0, 100)
        .forEach(id -> mesh.inject(1, 0, new AskScan(id, 0, always, 0, GREATEST_STATEMENT, 0)));
    mesh.run(Timing.TICK_MILLIS);

    assertThat(answers).hasSizeBetween(1, 2);
    mesh.run(3_000);
    assertThat(answers)
        .hasSize(1 + Inquiries.MAX_OPEN)
        .allMatch(it -> it.page() == null && it.nextPage() > 0);
    for (int slice = 0; slice < 5 && answers.getLast().nextPage() > 0; slice++) {
      mesh.inject(
          1, 0, new AskScan(0, 0, always, answers.getLast().nextPage(), GREATEST_STATEMENT, 0));
      mesh.run(500);
    }
    assertThat(Objects.requireNonNull(answers.getLast().page()).number()).isEqualTo(21);
    assertThat(answers).allMatch(Scanned::isComplete);
  }

  @Test
  void logsThatNobodyInReachHoldsAreCountedAndTheirVerdictsMarked() {
    TestMesh mesh = blocked(6, 8, 3);
    mesh.cut(seat -> seat == 5);
    mesh.node(5).data().wipe();
    Explanation why = why(mesh, 5);

    assertThat(why.exhibits()).hasSize(3).noneMatch(Exhibit::signed);
    assertThat(why.progress().unreachable()).isEqualTo(3);
  }

  @Test
  void aFifthQuestionIsRefusedUntilOneIsDone() {
    TestMesh mesh = ready(3, 9);
    for (int i = 0; i < Inquiries.MAX_OPEN; i++) {
      mesh.node(0).core().explain(new Question(Prefix.v4(i, 32), false, false), _ -> {});
    }

    assertThatThrownBy(() -> why(mesh, 0)).isInstanceOf(RefusedException.class);
    mesh.run(1_000);
    assertThat(why(mesh, 0).subject().state()).isEqualTo(State.NONE);
  }

  @ParameterizedTest
  @ValueSource(strings = {"silent", "denies", "drags on"})
  void oneLyingHolderHidesNothingFromASearchOfALog(String lie) {
    TestMesh mesh = ready(6, 11);
    say(mesh, Kind.ATTACK, 10, 0, 1);
    mesh.node(0).post(null, Entry.confirmation(ADDRESS, true));
    mesh.node(0).post(null, Entry.confirmation(TARGET, true));
    mesh.run(1_000);
    mesh.node(5).data().wipe();
    var liar = new ArrayList<Integer>();
    mesh.filter((from, to, frame) -> {
      if (MessageType.of(frame) != MessageType.ASK_SCAN || !(liar.isEmpty() || liar.contains(to))) {
        return true;
      }
      liar.add(to);
      AskScan ask = decode(frame, AskScan::read);
      if (!lie.equals("silent")) {
        mesh.inject(
            to,
            from,
            new Scanned(ask.id(), null, lie.equals("denies") ? 0 : ask.fromPage() + 1, true));
      }
      return false;
    });

    var answers = new ArrayList<EntryQuery.Matches>();
    mesh.node(5)
        .core()
        .search(new EntryQuery(0, TARGET, 0, mesh.nowMillis(), 0, 100), answers::add);
    mesh.await(8_000, () -> !answers.isEmpty());

    assertThat(liar).isNotEmpty();
    assertThat(answers.getFirst()).matches(it -> it.isComplete() && it.nextPage() == 0);
    assertThat(answers.getFirst().found()).map(EntryQuery.Match::seq).containsExactly(1L, 3L);
  }

  @Test
  void norDoAllTheLiarsThatTheMeshTolerates() {
    TestMesh mesh = ready(16, 11);
    say(mesh, Kind.ATTACK, 10, 0, 1);
    mesh.run(1_000);
    mesh.node(5).data().wipe();
    var liars = new TreeSet<Integer>();
    mesh.filter((from, to, frame) -> {
      if (MessageType.of(frame) != MessageType.ASK_SCAN
          || (liars.size() == 3 && !liars.contains(to))) {
        return true;
      }
      liars.add(to);
      mesh.inject(to, from, new Scanned(decode(frame, AskScan::read).id(), null, 0, true));
      return false;
    });

    EntryQuery.Matches answer = search(mesh, 5);

    assertThat(liars).hasSize(3);
    assertThat(answer.isComplete()).isTrue();
    assertThat(answer.found()).hasSize(1);
  }

  @Test
  void aPastBlockIsExplainedByItsRenewalWhileThatLivedAndElseByTheQuorumOnRecord() {
    TestMesh mesh = blocked(6, 12, 2);
    var recorded =
        new PastState.Enforced(
            TARGET, State.BLOCK, mesh.node(5).core().decisions().pooledBlock(TARGET));
    mesh.run(RULES.lifeMillis() + 1_000);
    long heldMillis = mesh.nowMillis() - 500;
    say(mesh, Kind.ATTACK, 90, 2, 5);
    long renewedMillis = mesh.nowMillis();
    mesh.run(1_000);
    LongFunction<Explanation> whyAt =
        millis ->
            ask(
                mesh,
                5,
                new Question(
                    ADDRESS,
                    false,
                    true,
                    new PastState(millis, Condition.FRESH, RULES, List.of(recorded), List.of())));

    assertThat(provenAccusers(whyAt.apply(heldMillis))).containsExactly(0, 1);
    assertThat(whyAt.apply(heldMillis).subject().decision().support()).isZero();
    assertThat(provenAccusers(whyAt.apply(renewedMillis))).containsExactly(2, 3, 4);
  }

  @Test
  void holdersThatCannotReadTheirDisksCallNoScanComplete() {
    TestMesh mesh = ready(3, 12);
    say(mesh, Kind.ATTACK, 10, 0, 1);
    mesh.run(1_000);
    mesh.nodes().forEach(node -> node.data().makeUnreadable());

    assertThat(search(mesh, 2).isComplete()).isFalse();
  }

  @Test
  void aNodeThatIsCutOffCallsNoSearchComplete() {
    TestMesh mesh = ready(5, 13);
    say(mesh, Kind.ATTACK, 10, 0, 1);
    mesh.run(2_000);
    mesh.cut(seat -> seat == 4);
    say(mesh, Kind.ATTACK, 20, 0, 1);
    mesh.run(35_000);

    assertThat(search(mesh, 4).isComplete()).isFalse();
  }

  @Test
  void aPastWatchAtExactlyItsBarIsAWatch() {
    TestMesh mesh = ready(7, 1);
    say(mesh, Kind.ATTACK, 3, 0, 2);
    say(mesh, Kind.ATTACK, 1, 2, 3);
    mesh.await(5_000, () -> mesh.node(6).stateOf(TARGET) == State.WATCH);
    var past = new PastState(mesh.nowMillis(), Condition.FRESH, RULES, List.of(), List.of());

    assertThat(ask(mesh, 6, new Question(TARGET, true, false, past)).subject().state())
        .isEqualTo(State.WATCH);
  }

  private static EntryQuery.Matches search(TestMesh mesh, int node) {
    var answers = new ArrayList<EntryQuery.Matches>();
    mesh.node(node)
        .core()
        .search(new EntryQuery(0, TARGET, 0, mesh.nowMillis(), 0, 100), answers::add);
    mesh.await(16_000, () -> !answers.isEmpty());
    return answers.getFirst();
  }

  static TestMesh ready(int seats, long seed) {
    var mesh = new TestMesh(seats, seed, RULES);
    mesh.awaitAll(20_000, node -> node.core().unreadyReason() == null);
    return mesh;
  }

  static TestMesh blocked(int seats, long seed, int accusers) {
    TestMesh mesh = ready(seats, seed);
    say(mesh, Kind.ATTACK, 90, 0, accusers);
    mesh.awaitAll(10_000, node -> node.core().decisions().isCertified(TARGET));
    return mesh;
  }

  static void say(TestMesh mesh, Kind kind, int confidence, int from, int to) {
    for (int seat = from; seat < to; seat++) {
      mesh.node(seat).post(null, new Entry(kind, TARGET, Category.SCAN, confidence));
      mesh.run(200);
    }
  }

  static Explanation why(TestMesh mesh, int node) {
    return ask(mesh, node, new Question(ADDRESS, false, true));
  }

  /** Asks again until it is done, as a client does. */
  static Explanation ask(TestMesh mesh, int node, Question question) {
    long limitMillis = mesh.nowMillis() + 3 * SearchRounds.ROUND_MILLIS;
    var answers = new ArrayList<Explanation>();
    do {
      assertThat(mesh.nowMillis()).isLessThan(limitMillis);
      answers.clear();
      mesh.node(node).core().explain(question, answers::add);
      mesh.await(1_010, () -> !answers.isEmpty());
    } while (!answers.getFirst().progress().done());
    return answers.getFirst();
  }

  static List<Integer> provenAccusers(Explanation why) {
    return why.exhibits().stream()
        .filter(it -> it.said().attack() && it.signed())
        .filter(it -> Statement.in(pageOf(it), TARGET).contains(it.said()))
        .map(it -> it.reporter().number())
        .toList();
  }

  private static Page pageOf(Exhibit exhibit) {
    return ByteReader.decode(Objects.requireNonNull(exhibit.page()), Page::read);
  }

  private static <M> M decode(byte[] frame, Function<ByteReader, M> read) {
    return ByteReader.decode(Arrays.copyOfRange(frame, 1, frame.length), read);
  }
}
