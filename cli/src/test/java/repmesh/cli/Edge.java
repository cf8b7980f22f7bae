package repmesh.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import repmesh.lab.cluster.Api;
import repmesh.lab.cluster.Cluster;
import repmesh.lab.cluster.Faults;
import repmesh.lab.cluster.Layout;
import repmesh.lab.cluster.Member;
import tools.jackson.databind.JsonNode;

/** A mesh of six seats, so that two are a quorum. One node enforces. */
final class Edge implements AutoCloseable {
  private static final String NAME = "sensor-5";
  private static final List<String> ITSELF = List.of(NAME);

  private final Cluster cluster;
  private final Faults faults;

  Edge(String... settings) {
    this(Layout.uneven(6, 3), settings);
  }

  Edge(Layout layout, String... settings) {
    cluster = Cluster.unstarted(layout.forLightLoad());
    faults = new Faults(cluster);
    configure(settings);
    cluster.start(cluster.names());
    cluster.awaitFresh(cluster.names());
  }

  Api node() {
    return cluster.api(NAME);
  }

  /** The address of each seat. */
  List<String> addresses() {
    return cluster.members().stream().map(Member::address).toList();
  }

  URI url() {
    return cluster.member(NAME).api();
  }

  /** For its next start. */
  void configure(String... settings) {
    cluster.configure(NAME, List.of(settings));
  }

  /** Returns once the node itself blocks them. */
  void block(String... prefixes) {
    accuse(2, prefixes);
    Mesh.soonAt(
        List.of(node()),
        node -> assertThat(prefixes).allMatch(prefix -> node.state(prefix).equals("block")));
  }

  /** Returns once the node has counted it: one seat's word, as strong as it can be. */
  void smear(String prefix) {
    sensor(4).attack(List.of(prefix), 1);
    Mesh.soonAt(
        List.of(node()),
        node -> assertThat(node.prefix(prefix).required("support").asDouble()).isPositive());
  }

  void accuse(int seats, String... prefixes) {
    for (int seat = 0; seat < seats; seat++) {
      sensor(seat).attack(List.of(prefixes), 0.9);
    }
  }

  /** All the other seats accuse them faintly. Returns once the node itself watches them. */
  void watch(String... prefixes) {
    for (int seat = 0; seat < 5; seat++) {
      sensor(seat).attack(List.of(prefixes), 0.05);
    }
    Mesh.within(Duration.ofSeconds(30))
        .until(() -> Stream.of(prefixes).allMatch(prefix -> node().state(prefix).equals("watch")));
  }

  /** The node's own sensor is certain. */
  void sense(String... prefixes) {
    node().attack(List.of(prefixes), 1);
  }

  Run listBlocks(String... options) {
    var words =
        new ArrayList<Object>(List.of("blocks", "--cluster", cluster.dir(), "--node", NAME));
    words.addAll(List.of(options));
    return Run.repmesh(words.toArray());
  }

  void lift(String... prefixes) {
    for (int seat : List.of(2, 3)) {
      sensor(seat).clear(List.of(prefixes), 1);
    }
    Mesh.soonAt(
        List.of(sensor(0)),
        node -> assertThat(node.blocks()).doesNotContainAnyElementsOf(List.of(prefixes)));
  }

  void allow(String verb, String network) {
    Run.repmesh("allow", verb, network, "--cluster", cluster.dir(), "--node", NAME).succeeds();
  }

  void policy(String verb, String network) {
    Run.repmesh("policy", verb, network, "--cluster", cluster.dir()).succeeds();
  }

  void kill() {
    faults.kill(ITSELF);
  }

  void wipe() {
    faults.wipe(NAME);
  }

  /** The copy beside its key. */
  void loseSecondLedger() throws IOException {
    try (Stream<Path> all = Files.walk(cluster.member(NAME).data().resolveSibling("last-seal"))) {
      List<Path> ledgers =
          all.filter(file -> file.toString().matches(".*\\.enforced-[a-z]+")).toList();
      assertThat(ledgers).hasSize(1);
      Files.delete(ledgers.getFirst());
    }
  }

  void start() {
    cluster.start(ITSELF);
    cluster.awaitFresh(ITSELF);
  }

  /** Does something while the node runs again, but cannot have caught up. */
  void startAlone(Runnable meanwhile) {
    List<String> others = cluster.names().stream().filter(name -> !name.equals(NAME)).toList();
    faults.pause(others);
    cluster.start(ITSELF);
    meanwhile.run();
    faults.resume(others);
    cluster.awaitFresh(cluster.names());
  }

  /** Starts it and kills it again, before it can have caught up. */
  void runAlone(Runnable meanwhile) {
    List<String> others = cluster.names().stream().filter(name -> !name.equals(NAME)).toList();
    faults.pause(others);
    cluster.start(ITSELF);
    meanwhile.run();
    kill();
    faults.resume(others);
  }

  JsonNode enforcer() {
    return node().get("/v1/status").body().required("enforcers").required(0);
  }

  void awaitProblem(String words) {
    Mesh.within(Duration.ofSeconds(30))
        .untilAsserted(() -> assertThat(enforcer().path("problem").asString("")).contains(words));
  }

  void awaitWorking() {
    Mesh.within(Duration.ofSeconds(30))
        .untilAsserted(() -> assertThat(enforcer().path("problem").asString("")).isEmpty());
  }

  @Override
  public void close() {
    cluster.close();
  }

  private Api sensor(int seat) {
    return cluster.api("sensor-" + seat);
  }
}
