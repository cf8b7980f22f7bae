package repmesh.core.certification;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.core.certification.Story.TARGET;

import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.MeshCore;
import repmesh.core.gossip.RelayFrames;
import repmesh.core.host.Timing;
import repmesh.core.log.Head;
import repmesh.core.log.Heartbeat;
import repmesh.core.log.Page;
import repmesh.core.log.Sections;
import repmesh.core.log.StoredPage;
import repmesh.core.log.entry.Kind;
import repmesh.core.replication.Store;
import repmesh.core.roster.Rules;
import repmesh.core.sync.Ceiling;
import repmesh.core.sync.CeilingTime;
import repmesh.core.sync.Ceilings;
import repmesh.core.testing.TestMesh;

/** Liars try to have honest seats name ceilings that no other node can count. */
class LyingCeilingsTest {
  private static final Rules RULES = new Rules(0.21, 30_000, 3_600_000);

  @Test
  void expiredPagesThatDifferAtEachSeatKeepNobodyStale() {
    var story = new Story(11, 1, RULES);
    Liar one = story.capture(9);
    Liar other = story.capture(10);
    letTheStartExpire(story);

    // Each seat is ahead of any other in one of the two logs.
    for (int seat = 0; seat < 9; seat++) {
      showExpiredPage(one, seat, 10 + 2 * seat);
      showExpiredPage(other, seat, 30 - 2 * seat);
    }

    story.always(30_000, node -> node.core().unreadyReason() == null);
  }

  @Test
  void norDoesAMarkBelowSuchAPageHoldItsSeatBack() {
    var story = new Story(7, 1, RULES);
    Liar liar = story.capture(6);
    story.mesh.node(5).kill();
    letTheStartExpire(story);

    for (int seat = 0; seat < 5; seat++) {
      showExpiredPage(liar, seat, 10);
    }
    story.mesh.run(Timing.TICK_MILLIS);
    Page first = liar.firstPage(TestMesh.START_MILLIS, Story.verdict(Kind.ATTACK, TARGET));
    liar.send(seat -> seat == 0, new Store(new StoredPage(first, List.of()), null));

    for (int post = 0; post < 60; post++) {
      story.say(Kind.ATTACK, Story.prefix(post), 1, 2);
      Sections said = story.mesh.node(1).core().sectionsOf(0);
      assertThat(CeilingTime.in(beat(liar, 0, said)))
          .anyMatch(time -> story.mesh.nowMillis() - time.millis() < 3_000);
    }
  }

  /** One seat is dead, so the victim's time is needed. The liar spends the turns that it saved. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norACeilingThatOneSeatAloneIsShownBeforeEachOfItsHeartbeats(boolean listsAnExpiredPage) {
    var story = new Story(7, 1, RULES);
    Liar liar = story.capture(6);
    TestMesh mesh = story.mesh;
    MeshCore victim = mesh.node(0).core();
    mesh.node(5).kill();
    letTheStartExpire(story);
    if (listsAnExpiredPage) {
      showExpiredPage(liar, 0, 10);
    }

    for (int round = 1; round <= 3; round++) {
      mesh.run(Timing.PROMISE_MILLIS);
      long turn = (mesh.nowMillis() - Timing.PROMISE_MILLIS) / Ceilings.TURN_MILLIS + 4;
      for (int beat = 0; beat < 20; beat++) {
        mesh.await(1_000, () -> victim.silenceMillis(0) > Timing.HEARTBEAT_MILLIS - 90);
        // Honest makers have nothing to say until the covered time is overdue.
        if (beat == 0 || beat >= 4) {
          do {
            turn++;
          } while (Ceilings.makerOf(turn, mesh.founders().roster()) != liar.seat());
          // Further rows give the same pages another hash.
          var lastPages = new long[7 + round];
          Arrays.setAll(lastPages, log -> log < 7 ? victim.lastPage(log).number() : 0);
          showCeiling(liar, 0, new Ceiling(lastPages).section(turn, null));
        }
        story.always(200, Story::isFresh);
      }
    }
  }

  /**
   * Just W honest seats run. One liar gives its pages to the victim alone, and the other shows the
   * victim ceilings that list them, which so have a better time there than any honest one.
   */
  @ParameterizedTest
  @ValueSource(ints = {0, 4_000, 9_000})
  void norOneThatAlsoListsPagesThatThisSeatAloneWasGiven(int savingMillis) {
    var story = new Story(11, 1, RULES);
    Liar liar = story.capture(10);
    TestMesh mesh = story.mesh;
    MeshCore victim = mesh.node(0).core();
    List.of(7, 8).forEach(seat -> mesh.node(seat).kill());
    mesh.run(Timing.PROMISE_MILLIS);
    mesh.filter((from, to, _) -> from != 10 && (from != 9 || to == 0));
    long turn = mesh.nowMillis() / Ceilings.TURN_MILLIS;
    int shown = 0;

    for (int beat = 0; beat < 400; beat++) {
      mesh.node(9).post(null, Story.verdict(Kind.ATTACK, Story.prefix(beat)));
      mesh.await(2_000, () -> victim.silenceMillis(0) > Timing.HEARTBEAT_MILLIS / 3);
      long lastTurn = (mesh.nowMillis() + Timing.SPREAD_MILLIS) / Ceilings.TURN_MILLIS;
      turn = Math.max(turn, (mesh.nowMillis() - savingMillis) / Ceilings.TURN_MILLIS);
      while (turn < lastTurn && Ceilings.makerOf(turn, mesh.founders().roster()) != liar.seat()) {
        turn++;
      }
      if (turn < lastTurn && beat % 50 >= savingMillis / 300) {
        var lastPages = new long[11 + ++shown % 3];
        Arrays.setAll(lastPages, log -> log < 11 ? victim.lastPage(log).number() : 0);
        showCeiling(liar, 0, new Ceiling(lastPages).section(turn++, null));
      }
      mesh.run(200);
      assertThat(mesh.nodes().subList(0, 7)).as("in beat %d", beat).allMatch(Story::isFresh);
    }
    assertThat(shown).isGreaterThan(10);
    assertThat(victim.lastPage(9).number()).isGreaterThan(50);
  }

  private static void letTheStartExpire(Story story) {
    story.mesh.run(RULES.memoryMillis() + 120_000);
  }

  private static void showExpiredPage(Liar liar, int seat, long number) {
    Page page =
        liar.page(
            number, TestMesh.START_MILLIS + 1_000 * number, Story.verdict(Kind.ATTACK, TARGET));
    liar.send(it -> it == seat, RelayFrames.of(page));
    liar.mesh().run(10);
    assertThat(liar.mesh().node(seat).core().lastPage(liar.seat()).head()).isEqualTo(page.head());
  }

  /** A newer heartbeat goes to all at once, so that the seat's relay tells nobody anything. */
  private static void showCeiling(Liar liar, int seat, byte[] section) {
    liar.send(
        it -> it == seat,
        RelayFrames.of(beat(liar, 0, Sections.NONE.with(Sections.Tag.CEILING, section))));
    liar.send(_ -> true, RelayFrames.of(beat(liar, 1, Sections.NONE)));
  }

  private static Heartbeat beat(Liar liar, long aheadMillis, Sections sections) {
    TestMesh mesh = liar.mesh();
    return Heartbeat.sign(
        mesh.node(liar.seat()).signatures(),
        liar.seat(),
        mesh.nowMillis() + aheadMillis,
        Head.NONE,
        sections);
  }
}
