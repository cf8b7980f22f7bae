package repmesh.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.offset;
import static repmesh.cli.Mesh.addresses;
import static repmesh.cli.Mesh.credibility;
import static repmesh.cli.Mesh.nowAt;
import static repmesh.cli.Mesh.prefixes;
import static repmesh.cli.Mesh.soonAt;
import static repmesh.cli.Mesh.soonBlockedAt;

import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;
import repmesh.lab.cluster.Api;
import repmesh.lab.cluster.Layout;
import tools.jackson.databind.JsonNode;

/**
 * Promise 3: liars under 20% neither block nor lift. Two of 11 seats lie, each with a guest. They
 * are caught late, so that they try everything else at full weight.
 */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class LiarsCannotSteerIT {
  private static final double LIARS_SHARE = 2.0 / 11;

  @RegisterExtension static final Mesh MESH = new Mesh(Layout.uneven(11, 4));

  private static List<Api> guests = List.of();

  @BeforeAll
  static void theLiarsInviteGuests() {
    guests =
        liars().stream()
            .flatMap(liar -> MESH.cluster().addGuests(liar.name(), 1).stream())
            .map(Api::new)
            .toList();
  }

  @Test
  @Order(1)
  void liarsWhoEndorseEachOtherAndTheirGuestsGainNothing() {
    List<String> invented = addresses(1, 200);
    ring().forEach(node -> node.attack(invented, 1));
    ring().forEach(node -> node.confirm(invented, true));
    awaitTheRingsWords(2);

    Api observer = honest().getFirst();
    for (Api guest : guests) {
      assertThat(prefixes(observer.log(guest.id(), false))).containsAll(invented);
    }
    holdsAt(
        honest(),
        node -> {
          assertThat(node.blocks()).doesNotContainAnyElementsOf(invented);
          assertThat(share(node, liars())).isLessThanOrEqualTo(LIARS_SHARE + 0.001);
          assertThat(share(node, guests)).isZero();
          assertThat(standing(node, guests.getFirst()).required("probation").asBoolean()).isTrue();
        });
  }

  @Test
  @Order(2)
  void aWhitewashLiftsNothingAndSlanderSinksNobody() {
    List<String> attackers = addresses(3, 100);
    List<Api> accusers = honest().subList(0, 3);
    accusers.forEach(node -> node.attack(attackers, 0.9));
    soonBlockedAt(honest(), attackers);

    ring().forEach(node -> node.clear(attackers, 1));
    ring().forEach(node -> node.confirm(attackers, false));
    awaitTheRingsWords(4);

    holdsAt(
        honest(),
        node -> {
          assertThat(node.prefix(attackers.getLast()).required("clear").asDouble())
              .isPositive()
              .isLessThan(0.2);
          assertThat(node.blocks()).containsAll(attackers);
          accusers.forEach(one -> assertThat(credibility(node, one.id())).isGreaterThan(0.99));
        });
  }

  @Test
  @Order(3)
  void oneHonestSeatMoreMakesTheSameVerdictsAQuorum() {
    List<String> accused = addresses(5, 1);
    ring().forEach(node -> node.attack(accused, 1));
    honest().getFirst().attack(accused, 0.9);
    soonBlockedAt(honest(), accused);
  }

  @Test
  @Order(4)
  void aSmearThatIsCaughtCostsTheLiarsTheirWeight() {
    List<String> victims = addresses(6, 100);
    liars().forEach(liar -> liar.attack(victims, 1));
    honest().subList(0, 5).forEach(node -> node.confirm(victims, false));

    soonAt(
        honest(),
        node -> liars().forEach(liar -> assertThat(credibility(node, liar.id())).isLessThan(0.1)));
    nowAt(
        honest(),
        node -> {
          assertThat(node.blocks()).doesNotContainAnyElementsOf(victims);
          honest().forEach(one -> assertThat(credibility(node, one.id())).isGreaterThan(0.95));
        });
  }

  @Test
  @Order(5)
  void sensorsThatWereFooledTogetherKeepTheirWeightAndEveryNodeWarns() {
    List<String> spoofed = addresses(7, 130);
    List<Api> fooled = honest().subList(0, 5);
    nowAt(honest(), node -> assertThat(warnings(node)).doesNotContain("share a mistake"));
    fooled.forEach(node -> node.attack(spoofed, 0.7));
    honest().subList(5, 9).forEach(node -> node.confirm(spoofed, false));

    soonAt(honest(), node -> assertThat(warnings(node)).contains("share a mistake"));
    List<String> attackers = addresses(8, 20);
    fooled.subList(0, 3).forEach(node -> node.attack(attackers, 0.9));
    soonBlockedAt(honest(), attackers);
    soonAt(
        honest(),
        node -> fooled.forEach(one -> assertThat(credibility(node, one.id())).isGreaterThan(0.95)));
  }

  private static String warnings(Api node) {
    return node.get("/v1/status").body().required("warnings").toString();
  }

  /** Logs are counted in order, so once a last verdict shows, so has all that came before it. */
  private static void awaitTheRingsWords(int group) {
    List<String> marker = addresses(group, 1);
    ring().forEach(node -> node.attack(marker, 1));
    soonAt(
        honest(),
        node ->
            assertThat(node.prefix(marker.getFirst()).required("support").asDouble())
                .isCloseTo(LIARS_SHARE, offset(0.005)));
  }

  /** For longer than weights take to be published. */
  private static void holdsAt(List<Api> nodes, Consumer<Api> assertion) {
    long endNanos = System.nanoTime() + Duration.ofSeconds(2).toNanos();
    Mesh.within(Duration.ofMinutes(1))
        .until(() -> {
          boolean isLast = System.nanoTime() > endNanos;
          nowAt(nodes, assertion);
          return isLast;
        });
  }

  private static double share(Api observer, List<Api> subjects) {
    return subjects.stream()
        .mapToDouble(subject -> standing(observer, subject).required("share").asDouble())
        .sum();
  }

  private static JsonNode standing(Api observer, Api subject) {
    return observer.reporter(subject.id()).orElseThrow();
  }

  private static List<Api> liars() {
    return List.of(MESH.node(0), MESH.node(10));
  }

  private static List<Api> ring() {
    return Stream.concat(guests.stream(), liars().stream()).toList();
  }

  private static List<Api> honest() {
    return MESH.nodesBut(liars());
  }
}
