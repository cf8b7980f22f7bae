package repmesh.core.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import repmesh.core.roster.Roster;

/** Each property is checked at every size of mesh. */
class LogQuorumsTest {
  private record Mesh(int seats, int liars, LogQuorums quorums) {
    /** The fewest honest seats that two groups of those sizes can share. */
    int honestInBoth(int one, int other) {
      return one + other - seats - liars;
    }

    int honest() {
      return seats - liars;
    }
  }

  @Test
  void twoProvedPagesShareAnHonestSeat() {
    holds(it -> it.honestInBoth(it.quorums.toProve(), it.quorums.toProve()) >= 1);
  }

  @Test
  void aFinalHeadIsProvedWithItsAuthorsSignatureOrWithoutASeatForIt() {
    holds(it -> it.quorums.toBeFinal(true) + 1 >= it.quorums.toProve());
    holds(it -> it.quorums.toBeFinal(false) >= it.quorums.toProve());
  }

  @Test
  void twoFinalHeadsShareAnHonestSeatThoughTheAuthorIsTheOnlyLiarOfASmallMesh() {
    holds(it -> 2 * it.quorums.toBeFinal(true) - (it.seats - 1) > Math.max(0, it.liars - 1));
  }

  @Test
  void theHonestSeatsThatAcknowledgedAPageAtOnceProveItAndOneReceiptFewerWouldNot() {
    holds(it -> it.quorums.toAcknowledge() - it.liars == it.quorums.toProve());
  }

  @Test
  void theHonestSeatsThatAcknowledgedAFinalHeadVouchForIt() {
    holds(it -> it.quorums.toBeFinal(true) - it.liars >= it.quorums.toVouch());
    holds(it -> it.quorums.toVouch() > it.liars);
  }

  /** Of the honest endorsers of the highest final head, f at most stay above the common one. */
  @Test
  void enoughOfThemComeToOneFinalHeadAfterATheft() {
    holds(it ->
        it.quorums.toBeFinal(true) - Math.max(0, it.liars - 1) - (it.quorums.toVouch() - 1)
                >= it.quorums.toVouch()
            || it.liars == 0);
  }

  /** Freshness and a change of roster each take W seats, and must meet every acknowledged page. */
  @Test
  void anyWideMajorityHasAnHonestSeatOfThoseThatStoredAPage() {
    holds(it -> it.honestInBoth(Quorums.wide(it.seats), it.quorums.toProve()) >= 1);
  }

  @Test
  void thoseThatEndALogForAReaderIncludeAnHonestSeatOfThoseThatStoredAPage() {
    holds(it -> it.honestInBoth(it.quorums.toEnd(), it.quorums.toProve()) >= 1);
  }

  @Test
  void soDoThoseThatEndItForItsAuthorWhoIsNotAmongThem() {
    holds(it -> it.quorums.toEnd() + (it.quorums.toProve() - 1) - (it.seats - 1) > it.liars);
  }

  @Test
  void thoseThatTeachALogIncludeItsAuthorOrAnHonestEndorserOfEachFinalHead() {
    holds(it -> it.quorums.toLearn(true) + it.quorums.toBeFinal(true) - (it.seats - 1) > it.liars);
    holds(it -> it.honestInBoth(it.quorums.toLearn(false), it.quorums.toBeFinal(false)) >= 1);
  }

  @Test
  void noCountNeedsALiar() {
    holds(it -> it.quorums.toAcknowledge() <= it.honest());
    holds(it -> it.quorums.toBeFinal(true) <= it.honest() - 1);
    holds(it -> it.quorums.toEnd() <= it.honest() - 1);
  }

  @Test
  void aWideMajorityWritesReadsAndLearns() {
    holds(it -> {
      int wide = Quorums.wide(it.seats);
      boolean writes = it.quorums.toAcknowledge() <= wide || it.quorums.toBeFinal(true) < wide;
      return writes
          && it.quorums.toEnd() <= wide
          && Math.max(it.quorums.toLearn(true), it.quorums.toLearn(false)) <= wide;
    });
  }

  private static void holds(Predicate<Mesh> property) {
    assertThat(
            IntStream.rangeClosed(3, 3_000)
                .mapToObj(
                    seats -> new Mesh(seats, Roster.liarsAmong(seats), new LogQuorums(seats))))
        .allMatch(property);
  }
}
