package repmesh.lab.scenario.rosters;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.lab.scenario.ScriptedMesh.blocking;
import static repmesh.lab.scenario.ScriptedMesh.listing;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.bytes.ByteReader;
import repmesh.core.certification.Claim;
import repmesh.core.certification.ClaimMessage;
import repmesh.core.log.Head;
import repmesh.core.log.Heartbeat;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.roster.Roster;
import repmesh.core.wire.MessageType;
import repmesh.lab.scenario.ScriptedMesh;
import repmesh.lab.scenario.Tampering;
import repmesh.lab.sim.world.SimulatedMachine;

/**
 * The mesh has grown from 10 seats to 16. Three liars have kept four founders on the old roster,
 * and made a block there. Those 7 signatures would be a certificate of the 16. Then comes another
 * roster.
 */
class TwoRostersLaterTest {
  private static final Prefix PARTNER = Prefix.parse("203.0.113.0/24");

  private final ScriptedMesh mesh = ScriptedMesh.started(10);
  private final Runnable heal = OldRoster.growWithoutTheFirst(7, mesh);
  private final List<SimulatedMachine> others = mesh.seats(7, 16);

  @BeforeEach
  void mislead() {
    mesh.pass(20_000);
    ScriptedMesh.post(mesh.seats(1, 4), Kind.ATTACK, PARTNER, 100);
    mesh.pass(10_000);
    assertThat(blocking(mesh.seats(0, 16), PARTNER)).as("set-up").isEqualTo(mesh.seats(0, 7));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void thoseVotesCertifyNothingAfterIt(boolean allRestart) {
    SimulatedMachine liar = mesh.seat(1);
    var frames = new ArrayList<byte[]>();
    List<Heartbeat> overheard = mesh.seats(0, 7).stream().map(this::lastHeartbeatOf).toList();
    for (byte[] frame :
        answers(new ClaimMessage.AskCertificates(List.of()), MessageType.CERTIFICATE)) {
      var in = new ByteReader(frame);
      in.skip(1);
      Claim claim = ClaimMessage.Certificate.read(in).claim();
      frames.add(new ClaimMessage.Certificate(claim, overheard).toFrame());
      frames.addAll(answers(new ClaimMessage.AskClaims(claim.id(), 0), MessageType.CLAIMS));
    }
    assertThat(frames).as("set-up").isNotEmpty();
    changeAgain();
    if (allRestart) {
      mesh.pass(1_000);
      others.forEach(ScriptedMesh::restart);
    }
    mesh.pass(15_000);

    others.forEach(it -> frames.forEach(frame -> it.inject(liar, frame)));

    assertNobodyElseIsSteered();
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 3_000, 15_000})
  void norDoTheMisledWhenTheyReturn(long lateMillis) {
    Runnable join = changeAgain();
    mesh.pass(lateMillis);

    join.run();

    assertNobodyElseIsSteered();
    assertThat(mesh.seats(4, 7)).allMatch(ScriptedMesh::isFresh);
    assertThat(listing(mesh.seats(4, 7), PARTNER)).isEmpty();
  }

  /** The liars change sides, to get that roster into force. Returns what ends the new cut. */
  private Runnable changeAgain() {
    Runnable join = mesh.cut(List.of(mesh.seat(0), mesh.seat(4), mesh.seat(5), mesh.seat(6)));
    heal.run();
    mesh.pass(20_000);
    Roster base = mesh.world().roster().roster();
    mesh.world().addSeats(List.of(0), mesh.world().nowMillis() + 86_400_000);
    mesh.world().nameBase(base);
    mesh.publishRosterAt(mesh.seat(9));
    assertThat(
            mesh.await(
                () ->
                    others.stream()
                        .allMatch(it ->
                            it.core().rosterInForce().rows().size() == 17
                                && it.meshCore().rosterWaitsFor() == null),
                30_000))
        .as("set-up")
        .isTrue();
    return join;
  }

  private List<byte[]> answers(ClaimMessage question, MessageType type) {
    var answers = new ArrayList<byte[]>();
    mesh.seat(0)
        .intercept((_, frame) -> {
          answers.add(frame);
          return frame;
        });
    mesh.seat(0).inject(mesh.seat(1), question.toFrame());
    mesh.pass(100);
    Tampering.behave(mesh.seat(0));
    return answers.stream().filter(frame -> MessageType.of(frame) == type).toList();
  }

  private Heartbeat lastHeartbeatOf(SimulatedMachine seat) {
    return Heartbeat.sign(
        seat.signatures(),
        seat.number(),
        mesh.meshMillis(),
        Head.NONE,
        seat.meshCore().sectionsOf(seat.number()));
  }

  private void assertNobodyElseIsSteered() {
    for (int step = 0; step < 300; step++) {
      mesh.pass(100);
      assertThat(listing(others, PARTNER)).isEmpty();
    }
  }
}
