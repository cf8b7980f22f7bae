package repmesh.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.cli.Mesh.addresses;
import static repmesh.cli.Mesh.credibility;
import static repmesh.cli.Mesh.nowAt;
import static repmesh.cli.Mesh.prefixes;
import static repmesh.cli.Mesh.soonAt;
import static repmesh.cli.Mesh.soonBlockedAt;

import java.util.List;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;
import repmesh.core.roster.Key;
import repmesh.core.roster.Roster;
import repmesh.core.roster.SignedRoster;
import repmesh.lab.cluster.Api;
import repmesh.lab.cluster.Cluster;
import repmesh.lab.cluster.Layout;
import repmesh.lab.cluster.Member;
import repmesh.lab.cluster.Seat;
import repmesh.node.config.KeyFile;
import repmesh.node.config.RosterFile;
import repmesh.node.crypto.Ed25519;

/** A running mesh takes a roster that two of its three enrolment keys signed, and no other. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class RosterChangeIT {
  @RegisterExtension static final Mesh MESH = new Mesh(Layout.uneven(6, 2));

  @Test
  @Order(1)
  void aRosterThatIsOldShortOfSignaturesOrSignedByAStrangerIsRefused() {
    Roster next = current().retire("sensor-1");
    SignedRoster once = SignedRoster.unsigned(next).signedBy(enrolmentKey(0));
    var byStranger = new SignedRoster.Approval(Ed25519.generate().key(), new byte[64]);

    assertRefused(once, "short of signatures");
    assertRefused(
        new SignedRoster(next, List.of(once.approvals().getFirst(), byStranger)), "unknown key");
    assertRefused(new SignedRoster(next, sign(current()).approvals()), "does not match");
    assertRefused(sign(new Roster(next.charter(), 1, next.rows())), "old");
    nowAt(MESH.nodes(), node -> assertThat(version(node)).isEqualTo(1));
  }

  @Test
  @Order(2)
  void aNewSeatCatchesUpAndWeighsLikeAFounder() {
    List<String> attackers = addresses(1, 10);
    MESH.nodes().subList(0, 2).forEach(node -> node.attack(attackers, 0.9));
    Cluster cluster = MESH.cluster();
    Member member = cluster.prepare(new Seat("newcomer", "site-1"));
    var applicant =
        new Roster.Applicant(
            Key.parse(member.id()), member.name(), member.site(), cluster.peerAddress("newcomer"));
    publish(current().add(applicant, System.currentTimeMillis()), MESH.nodes());
    var newcomer = new Api(member);
    MESH.restart(List.of(newcomer));

    assertThat(newcomer.blocks()).containsAll(attackers);
    newcomer.attack(addresses(2, 3), 0.9);
    soonAt(
        MESH.nodes(),
        node -> {
          assertThat(prefixes(node.log(member.id(), false))).isEqualTo(addresses(2, 3));
          assertThat(node.reporter(member.id()).orElseThrow().required("share").asDouble())
              .isEqualTo(1.0 / 7);
        });
  }

  @Test
  @Order(3)
  void aNewKeyDoesNotWashASeatsRecord() {
    Api liar = MESH.node(5);
    List<Api> honest = MESH.nodesBut(List.of(liar));
    List<String> victims = addresses(3, 100);
    liar.attack(victims, 1);
    honest.forEach(node -> node.confirm(victims, false));
    soonAt(honest, node -> assertThat(credibility(node, liar.id())).isLessThan(0.1));

    var reborn = new Api(MESH.cluster().rekey(liar.name()));
    publish(current().rotate(liar.name(), Key.parse(reborn.id())), honest);
    MESH.restart(List.of(reborn));

    assertThat(reborn.attack(addresses(4, 1), 0.9).firstSeq()).isEqualTo(1);
    nowAt(
        honest,
        node -> {
          assertThat(credibility(node, reborn.id())).isLessThan(0.1);
          assertThat(node.reporter(liar.id())).isEmpty();
          assertThat(prefixes(node.log(liar.id(), false))).isEqualTo(victims);
        });
  }

  @Test
  @Order(4)
  void aRetiredSeatLeavesItsLogAndNoWeight() {
    Api retired = MESH.node(4);
    List<Api> rest = MESH.nodesBut(List.of(retired));
    retired.attack(addresses(5, 2), 0.9);
    MESH.faults().kill(List.of(retired.name()));
    publish(current().retire(retired.name()), rest);

    rest.subList(0, 2).forEach(node -> node.attack(addresses(6, 5), 0.9));
    soonBlockedAt(rest, addresses(6, 5));
    nowAt(
        rest.subList(0, 4),
        node -> {
          assertThat(node.reporter(retired.id())).isEmpty();
          assertThat(prefixes(node.log(retired.id(), false))).containsAll(addresses(5, 2));
        });
    assertThat(
            Run.repmesh("log", retired.id(), "--all", "--cluster", MESH.cluster().dir())
                .succeeds()
                .out())
        .contains(addresses(5, 2));
  }

  /** Hands the roster to one node, and waits until it has spread. */
  private static void publish(Roster next, List<Api> running) {
    SignedRoster signed = sign(next);
    Api.Reply reply = post(signed);
    assertThat(reply.status()).as("%s", reply).isEqualTo(200);
    soonAt(running, node -> assertThat(version(node)).isEqualTo(next.version()));
    RosterFile.write(MESH.cluster().folder().roster(), signed);
  }

  private static void assertRefused(SignedRoster roster, String reason) {
    Api.Reply reply = post(roster);
    assertThat(reply.status()).isBetween(400, 499);
    assertThat(reply.body().required("detail").asString()).contains(reason);
  }

  private static Api.Reply post(SignedRoster roster) {
    return MESH.node(0).post("/v1/roster", RosterFile.format(roster), null);
  }

  private static Roster current() {
    return RosterFile.parse(MESH.node(0).get("/v1/roster").body().toString()).roster();
  }

  private static long version(Api node) {
    return node.get("/v1/status").body().required("roster_version").asLong();
  }

  private static SignedRoster sign(Roster roster) {
    return SignedRoster.unsigned(roster).signedBy(enrolmentKey(0)).signedBy(enrolmentKey(2));
  }

  private static Ed25519 enrolmentKey(int index) {
    return KeyFile.read(MESH.cluster().folder().enrolmentKey(index));
  }
}
