package repmesh.core.certification;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.core.certification.Story.TARGET;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import repmesh.core.log.entry.Kind;
import repmesh.core.roster.Roster;
import repmesh.core.testing.TestMesh;
import repmesh.core.testing.TestNode;
import repmesh.testing.KnownBug;

/** A bare quorum's certificate reaches one node alone, and the others then change the roster. */
class LateCertificatesTest {
  /** Two of ten still bear the quorum out, though nobody finds it. Two of twelve do not. */
  @ParameterizedTest
  @CsvSource({"10, 1", "10, 5", "12, 1", "12, 6"})
  void aBlockStaysThoughItIsNoQuorumOfTheLargerRoster(int seats, int seed) {
    var story = new Story(5, seed);
    runUntilJustBeforeItHas(seats, story);

    certifyAtNodeZeroAlone(story);
    healOnceTheOthersHave(seats, story);

    assertThat(story.unblocked()).isEmpty();
    assertThat(story.honest()).allMatch(node -> Story.isFresh(node) && Story.blocks(node));
  }

  /** Two votes of five could be those of a liar and one misled seat. */
  @Test
  void aQuorumThatFewSeatsHadFoundIsNotCarriedOver() {
    var story = new Story(5, 1);
    runUntilJustBeforeItHas(12, story);

    story.mesh.cut(seat -> seat < 2);
    story.say(Kind.ATTACK, TARGET, 0, 2);
    story.mesh.run(500);
    assertThat(Story.awaitsCertificate(story.mesh.node(0))).isTrue();
    healOnceTheOthersHave(12, story);

    assertThat(story.honest()).allMatch(node -> Story.isFresh(node) && !Story.lists(node));
  }

  @Test
  @KnownBug("late-certificate-dropped")
  void soDoesOneWhoseAccusersAreRetired() {
    var story = new Story(5, 1);
    certifyAtNodeZeroAlone(story);

    Roster next = story.mesh.founders().roster().retire("sensor-1").retire("sensor-2");
    story.mesh.node(3).core().enrol(TestMesh.sign(next), _ -> {});
    healOnceTheOthersHave(3, story);

    assertThat(story.unblocked()).isEmpty();
  }

  private static void runUntilJustBeforeItHas(int seats, Story story) {
    Roster next = story.mesh.founders().roster();
    long dateMillis = story.mesh.nowMillis() + 12_000;
    for (int seat = 5; seat < seats; seat++) {
      next = next.add(TestMesh.applicant(seat), dateMillis);
    }
    story.publish(next);
    for (int seat = 5; seat < seats; seat++) {
      story.mesh.add(seat, TestMesh.sign(next), null).start();
    }
    story.mesh.run(11_000);
  }

  /** Seats 0 to 2 endorse it. The vote of seat 0 reaches nobody, and 3 and 4 hear none. */
  private static void certifyAtNodeZeroAlone(Story story) {
    story.mesh.cut(seat -> seat == 3 || seat == 4);
    story.say(Kind.ATTACK, TARGET, 1, 3);
    story.mesh.filter((from, _, _) -> from != 0);
    story.mesh.await(5_000, () -> Story.blocks(story.mesh.node(0)));
    assertThat(story.honest().stream().filter(Story::blocks).map(TestNode::number))
        .containsExactly(0);
    story.mesh.cut(seat -> seat == 0);
  }

  private static void healOnceTheOthersHave(int seats, Story story) {
    story.mesh.await(20_000, () -> story.mesh.node(3).core().rosterInForce().seatCount() == seats);
    story.mesh.filter((_, _, _) -> true);
    story.mesh.heal();
    story.mesh.run(15_000);
  }
}
