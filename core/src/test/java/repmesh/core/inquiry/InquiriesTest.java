package repmesh.core.inquiry;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import repmesh.core.decision.Allowlist;
import repmesh.core.decision.State;
import repmesh.core.inquiry.Inquiries.Question;
import repmesh.core.log.Category;
import repmesh.core.log.Entry;
import repmesh.core.log.Kind;
import repmesh.core.log.News;
import repmesh.core.log.Page;
import repmesh.core.log.Prefix;
import repmesh.core.quorum.Rules;
import repmesh.core.roster.Profile;
import repmesh.core.roster.RefusedException;
import repmesh.core.roster.Seats;
import repmesh.core.wire.Message.Found;
import repmesh.core.wire.Message.Search;

/** A mesh of 40, in which 9 certain seats are a quorum. */
final class InquiriesTest {
  private static final Prefix PREFIX = Prefix.parse("198.51.100.0/24");
  private static final Question WHY = new Question(PREFIX, false, true);
  private static final long MINUTE = 60_000;

  private final Witnesses mesh = new Witnesses(Seats.roster(10, 10, 10, 10), 0);

  @Test
  void liveVerdictsComeWithTheirPagesAndOnlyTheirLogsAreSearched() {
    mesh.say(Kind.ATTACK, PREFIX, 50, 5, 15);
    mesh.say(Kind.ATTACK, PREFIX, 100, 5, 15);
    mesh.say(Kind.CONFIRM_BENIGN, PREFIX, 100, 20, 21);
    mesh.say(Kind.CONFIRM_ATTACK, PREFIX, 100, 21, 22);

    Explanation why = mesh.why(WHY);

    assertThat(why.subject().state()).isEqualTo(State.BLOCK);
    assertThat(accusers(why)).containsExactlyInAnyOrderElementsOf(seats(5, 15));
    assertThat(why.support(true)).isEqualTo(why.subject().decision().support()).isEqualTo(0.25);
    assertThat(why.support(false)).isEqualTo(0.025);
    assertThat(why.exhibits())
        .allSatisfy(each ->
            assertThat(Statement.in(requireNonNull(each.page()), PREFIX)).contains(each.said()));
    assertThat(why.progress()).isEqualTo(new Explanation.Progress(true, 11, 11, 0));
  }

  @Test
  void aBlockIsExplainedUntilItsLastMinuteAndNoLonger() {
    mesh.say(Kind.ATTACK, PREFIX, 100, 30, 31);
    mesh.pass(11 * MINUTE);
    mesh.say(Kind.ATTACK, PREFIX, 90, 1, 4);
    mesh.pass(MINUTE);
    mesh.say(Kind.ATTACK, PREFIX, 100, 4, 8);
    mesh.pass(8 * MINUTE);
    mesh.say(Kind.ATTACK, PREFIX, 100, 8, 13);
    mesh.pass(40 * MINUTE);
    mesh.say(Kind.ATTACK, PREFIX, 100, 31, 32);
    mesh.pass(21 * MINUTE);

    Explanation why = mesh.why(WHY);

    assertThat(why.subject().decision().support()).isZero();
    assertThat(accusers(why)).containsExactlyInAnyOrderElementsOf(seats(1, 13));
    assertThat(why.support(true)).isCloseTo(11.7 / 40, within(1e-9));
    assertThat(why.exhibits()).allMatch(each -> each.said().category() == Category.SCAN);
    assertThat(why.progress().unreachable()).isZero();

    mesh.pass(MINUTE);
    assertThat(mesh.why(WHY).subject().state()).isEqualTo(State.NONE);
  }

  @Test
  void aStrongerVerdictFromBeforeTheQuorumDoesNotHideTheOneInIt() {
    mesh.say(Kind.ATTACK, PREFIX, 100, 1, 6);
    mesh.pass(9 * MINUTE);
    mesh.say(Kind.ATTACK, PREFIX, 90, 1, 6);
    mesh.pass(9 * MINUTE);
    mesh.say(Kind.ATTACK, PREFIX, 90, 6, 11);
    mesh.pass(30 * MINUTE);

    assertThat(accusers(mesh.why(WHY))).containsExactlyInAnyOrderElementsOf(seats(1, 11));
  }

  @Test
  void aVerdictThatWasHeldBackIsFoundInThePageThatLoggedIt() {
    var entry = new Entry(Kind.ATTACK, PREFIX, Category.DDOS, 80);
    mesh.write(3, List.of(entry), List.of());
    mesh.pass(MINUTE);
    mesh.write(3, List.of(), List.of(new News.Item(Kind.ATTACK, PREFIX, 80, 59_100)));

    assertThat(mesh.why(WHY).exhibits())
        .singleElement()
        .matches(each -> each.signed() && each.said().category() == Category.DDOS);
  }

  @Test
  void theAccusersOfAColdPrefixAreFoundThoughTheyHaveNotTold() {
    Rules rules = Rules.DEFAULT.with(Profile.scaledDown(17, 2, 1).leavingUntold(12));
    var large = new Witnesses(Seats.roster(10, 10, 10, 10), 0, rules);
    var entry = new Entry(Kind.ATTACK, PREFIX, Category.DDOS, 80);
    large.write(2, List.of(entry), List.of());
    large.pass(6 * MINUTE);
    large.write(3, List.of(entry), List.of());
    large.say(Kind.ATTACK, PREFIX, 100, 30, 31);
    large.pass(6 * MINUTE);

    Explanation why = large.why(WHY);

    assertThat(accusers(why)).containsExactlyInAnyOrder(3, 30);
    assertThat(why.support(true)).isCloseTo(1.8 / 40, within(1e-9));
  }

  @Test
  void aLiarIsHeldToNewsThatItNeverLogged() {
    mesh.write(3, List.of(), List.of(new News.Item(Kind.ATTACK, PREFIX, 80, 60_000)));

    assertThat(mesh.why(WHY).exhibits())
        .singleElement()
        .matches(each -> each.signed() && each.said().category() == null);
  }

  static Stream<Named<UnaryOperator<@Nullable Found>>> tricks() {
    return Stream.of(
        Named.of("silence", _ -> null),
        Named.of("hiding", found -> new Found(requireNonNull(found).request(), null, 0, true)),
        Named.of(
            "never ending", found -> new Found(requireNonNull(found).request(), null, 7, true)),
        Named.of("forging", found -> forged(requireNonNull(found))));
  }

  @ParameterizedTest
  @MethodSource("tricks")
  void lyingWitnessesCostOnlyTime(UnaryOperator<@Nullable Found> trick) {
    seats(1, 8).forEach(liar -> mesh.tricks.put(liar, trick));
    mesh.say(Kind.ATTACK, PREFIX, 95, 11, 20);
    Explanation live = mesh.why(WHY);
    mesh.pass(30 * MINUTE);
    Explanation held = mesh.why(WHY);

    for (Explanation why : List.of(live, held)) {
      assertThat(accusers(why)).containsExactlyInAnyOrderElementsOf(seats(11, 20));
      assertThat(why.exhibits())
          .allMatch(each ->
              requireNonNull(each.page()).sealed().isGenuine(mesh.directory, Seats.VERIFIER));
    }
    assertThat(mesh.asked).containsAnyElementsOf(seats(1, 8));
  }

  @Test
  void oneLostAnswerCostsItsTimeoutAndNotAnotherSearch() {
    long undisturbedMillis = millisToExplain(0);

    assertThat(millisToExplain(40)).isLessThan(undisturbedMillis + 3_500);
  }

  /** A block of a small, busy mesh, whose accuser's witness loses that answer; 0 for none. */
  private static long millisToExplain(int lostAnswer) {
    var small = new Witnesses(Seats.roster(3, 3, 2), 6_000);
    small.say(Kind.ATTACK, PREFIX, 100, 1, 3);
    small.pass(30 * MINUTE);
    var answers = new AtomicInteger();
    small.tricks.put(1, found -> answers.incrementAndGet() == lostAnswer ? null : found);
    long startMillis = small.uptimeMillis();

    Explanation why = small.why(WHY);

    assertThat(accusers(why)).containsExactlyInAnyOrder(1, 2);
    assertThat(answers).hasValueGreaterThan(lostAnswer);
    return small.uptimeMillis() - startMillis;
  }

  @Test
  void aWitnessThatLacksALogIsNotTakenForOneThatFoundNothing() {
    mesh.wiped.addAll(seats(1, 10));
    mesh.say(Kind.ATTACK, PREFIX, 100, 0, 40);
    mesh.pass(30 * MINUTE);

    assertThat(accusers(mesh.why(WHY))).hasSize(40);
  }

  @Test
  void aNodeThatIsCutOffStillTellsWhatItCounted() {
    seats(1, 40).forEach(seat -> mesh.tricks.put(seat, _ -> null));
    mesh.say(Kind.ATTACK, PREFIX, 100, 0, 40);

    Explanation why = mesh.why(WHY);

    assertThat(accusers(why)).hasSize(40);
    assertThat(why.exhibits().stream().filter(each -> !each.signed()))
        .isNotEmpty()
        .hasSize(why.progress().unreachable());
  }

  @Test
  void anAddressIsExplainedByThePrefixAroundItThatMattersMost() {
    Prefix address = Prefix.parseOrAddress("198.51.100.7");
    Prefix wide = Prefix.parse("198.51.0.0/17");
    mesh.say(Kind.ATTACK, PREFIX, 100, 1, 2);
    assertThat(subject(address, false).prefix()).isEqualTo(PREFIX);

    List.of(1, 11, 21).forEach(seat -> mesh.say(Kind.ATTACK, address, 100, seat, seat + 1));
    assertThat(subject(address, false).state()).isEqualTo(State.WATCH);

    mesh.say(Kind.ATTACK, wide, 100, 1, 10);
    assertThat(subject(address, false).prefix()).isEqualTo(wide);
    assertThat(subject(address, false).others()).isEqualTo(Map.of(address, State.WATCH));
    assertThat(subject(address, true).others()).isEqualTo(Map.of(wide, State.BLOCK));

    mesh.pool.states().allow(new Allowlist(List.of(PREFIX)));
    assertThat(subject(address, false))
        .matches(allowed -> allowed.state() == State.ALLOWED && allowed.block() != null);
  }

  @Test
  void aWitnessReadsOnlySoMuchInATickHoweverManyAskAndServesThemInTurn() {
    var busy = new Witnesses(Seats.roster(10, 10, 10, 10), 300);
    var all = new Search(1, 5, PREFIX, true, 0, busy.wallMillis(), 0);
    int ticks = 100;
    for (int tick = 0; tick < ticks; tick++) {
      seats(0, 8).forEach(peer -> busy.searcher(9).search(peer, all));
      IntStream.range(0, 50).forEach(_ -> busy.searcher(9).search(1, all));
      busy.tick();
    }

    assertThat(busy.library.readBytes).isLessThan((ticks + 3L) * Searcher.SLICE_BYTES);
    assertThat(busy.receivedBytes).isPositive();
  }

  @Test
  void questionsAreBoundedAndOneThatNobodyWaitsForIsDropped() {
    seats(1, 40)
        .forEach(seat ->
            mesh.tricks.put(
                seat, found -> new Found(requireNonNull(found).request(), null, 7, true)));
    List<Question> questions =
        seats(0, 5).stream().map(i -> new Question(Prefix.v4(i << 24, 24), true, false)).toList();
    questions.forEach(question -> mesh.say(Kind.ATTACK, question.asked(), 100, 0, 40));
    questions.subList(0, 4).forEach(each -> mesh.inquiries.ask(each, () -> false, _ -> {}));

    assertThatThrownBy(() -> mesh.askOnce(questions.getLast()))
        .isInstanceOf(RefusedException.class);

    IntStream.range(0, 140).forEach(_ -> mesh.tick());
    mesh.asked.clear();
    IntStream.range(0, 20).forEach(_ -> mesh.tick());
    assertThat(mesh.asked).isEmpty();
    assertThat(mesh.askOnce(questions.getLast()).exhibits()).hasSize(40);
  }

  @Test
  void hugePagesGiveWayToSmallOnes() {
    var exhibits = new Exhibits(0);
    Page small = mesh.library.page(0, 1);
    var huge = new Page(small.header(), small.news(), new byte[1 << 20], small.signature());
    for (int seat = 0; seat < 40; seat++) {
      var said = new Statement(true, null, 100, 1);
      exhibits.add(new Exhibit(mesh.directory.get(seat), 1, said, true, seat < 30 ? huge : small));
    }

    List<Page> kept =
        exhibits.aliveTogether(1).stream().flatMap(each -> Stream.ofNullable(each.page())).toList();
    assertThat(kept).filteredOn(small::equals).hasSize(10);
    assertThat(kept.stream().mapToInt(Page::weight).sum()).isLessThan(Exhibits.MOST_PAGE_BYTES);
  }

  private Subject subject(Prefix asked, boolean exact) {
    return mesh.why(new Question(asked, exact, false)).subject();
  }

  private static Found forged(Found found) {
    Page page = found.page();
    return page == null
        ? found
        : new Found(found.request(), page.withSignature(new byte[64]), 0, true);
  }

  private static List<Integer> accusers(Explanation why) {
    return why.exhibits().stream()
        .filter(each -> each.said().attack())
        .map(each -> each.reporter().seat())
        .toList();
  }

  private static List<Integer> seats(int from, int to) {
    return IntStream.range(from, to).boxed().toList();
  }
}
