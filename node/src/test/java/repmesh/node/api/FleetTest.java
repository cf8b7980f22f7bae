package repmesh.node.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.roster.Reporter;
import repmesh.core.roster.Roster;
import repmesh.core.status.Condition;
import repmesh.core.status.HostHealth;
import repmesh.core.status.StatusSection;
import repmesh.node.crypto.Ed25519;
import repmesh.node.http.Json;
import repmesh.node.http.RawClient;
import repmesh.node.http.Served;
import repmesh.node.monitor.FleetRow;
import repmesh.node.monitor.Release;

/** The fleet's health, from real nodes to a real browser. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@SuppressWarnings("NullAway.Init")
final class FleetTest {
  private static final String ROWS = "#fleet-sites tbody tr";
  private static final String MARKUP = "<img/src=x/onerror=alert(1)>";

  @AutoClose private Browser browser;
  @AutoClose private SmallMesh mesh;

  @BeforeAll
  void start(@TempDir Path folder) throws IOException {
    browser = new Browser();
    mesh = new SmallMesh(folder, 3, 1, SmallMesh.bouncers());
    mesh.startAll();
  }

  @AfterEach
  void thePageHadNoError() {
    assertThat(browser.errors()).isEmpty();
  }

  @Test
  void idleNodesThatHearTooFewSeatsAreNotWritable(@TempDir Path folder) throws IOException {
    try (var own = new SmallMesh(folder, 4)) {
      own.startAll();
      Served.await(
          "it is writable", () -> own.client(0).read("/v1/status").get("writable").asBoolean());
      own.stop(2);
      own.stop(3);
      own.skip(15_000);
      Served.await(
          "it is not", () -> !own.client(0).read("/v1/status").get("writable").asBoolean());
      assertThat(own.client(0).read("/v1/status").get("warnings").toString())
          .contains("takes no verdicts");
      Served.await(
          "its metric", () -> own.client(0).get("/metrics").body().contains("repmesh_writable 0"));
      Served.await(
          "its neighbour hears of that",
          () -> !own.client(1).read("/v1/fleet").at("/nodes/0/writable").asBoolean(true));
    }
  }

  @Test
  void anyNodeTellsOfAnothersSensorAndOfTheDead() {
    Served.await(
        "node 0 hears of the sensor of node 1",
        () -> {
          mesh.client(1).post("/v1/sensors", "{'name':'/var/log/eve.json','records':7}");
          return mesh.client(0)
              .read("/v1/fleet")
              .at("/nodes/1/sensor/state")
              .asString("")
              .equals("alive");
        });
    assertThat(mesh.client(1).read("/v1/status").at("/sensors/0/name").asString())
        .isEqualTo("/var/log/eve.json");
    assertThat(mesh.client(0).get("/metrics").body()).contains("repmesh_fleet_versions 1.0");

    browser.open(mesh.url(0) + "#token=read-token");
    browser.see("header", "node-0");
    browser.click("#to-fleet");
    browser.see(ROWS, "node-3 silent", "node-2 fresh " + Release.VERSION, "1 up none");
    browser.enter("#subject", "192.0.2.1");
    browser.see("#why h2", "NOT BLOCKED");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"{'name':'a b','records':1}", "{'name':'a','records':-1}", "{'name':'a'}"})
  void aBadCallIsRefused(String body) {
    assertThat(mesh.client(2).post("/v1/sensors", body).status()).isEqualTo(400);
    assertThat(mesh.client(2).read("/v1/status").get("sensors")).isEmpty();
  }

  @Test
  void thePageShowsThreeThousandNodesAndTheirWordsStayText() throws IOException {
    HttpServer large = withFleet(IntStream.range(0, 3_000).mapToObj(FleetTest::applicant).toList());
    try {
      browser.open("http://127.0.0.1:%d/#token=t&fleet".formatted(large.getAddress().getPort()));
      browser.see(
          "#fleet-summary", "3,000 nodes", "2,925 fresh", "75 silent", "1 with a silent sensor");
      browser.see(
          "#fleet-sites h3 b", sites -> sites.hasSize(40).startsWith("site-7", "site-5", "site-0"));
      assertThat(browser.texts(ROWS)).isEmpty();

      browser.click("#fleet-sites button");
      browser.see(
          ROWS, rows -> rows.hasSize(75).allMatch(row -> row.endsWith("silent for 2 min 0.1.0")));
      browser.click("#fleet-open");
      browser.see(ROWS, rows -> rows.hasSize(3_000));
      browser.click("#fleet-unwell");
      browser.see(ROWS, rows -> rows.hasSize(76));
      browser.enter("#fleet-filter", "site-5");
      browser.see(
          ROWS,
          rows ->
              rows.containsExactly(
                  "node-5 fresh " + MARKUP + " 1.5 s 1 of 2 broken silent for 5 min"));
    } finally {
      browser.open("about:blank");
      large.stop(0);
    }
  }

  private static Roster.Applicant applicant(int i) {
    return new Roster.Applicant(
        Ed25519.generate().key(), "node-" + i, "site-" + i % 40, "127.0.0.1:" + (1 + i));
  }

  private static FleetRow row(Reporter node) {
    HostHealth host =
        node.name().equals("node-5")
            ? new HostHealth(MARKUP, true, 2, 1, 0, new HostHealth.SensorAges(300, 300))
            : new HostHealth("0.1.0", true, 2, 0, 0, new HostHealth.SensorAges(1, 1));
    return new FleetRow(
        node,
        node.site().equals("site-7") ? 120_000 : 400,
        new StatusSection(Condition.FRESH, true, 1_500, host, false));
  }

  /** Node 0, but for its list of the fleet. */
  private HttpServer withFleet(List<Roster.Applicant> seats) throws IOException {
    byte[] fleet =
        Json.object(out -> {
          out.writeArrayPropertyStart("nodes");
          for (Reporter node : Roster.found(mesh.roster().charter(), seats).rows()) {
            out.writeStartObject();
            FleetRoutes.write(row(node), out);
            out.writeEndObject();
          }
          out.writeEndArray();
        });
    CheckedClient node = mesh.client(0);
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          String target = exchange.getRequestURI().toString();
          RawClient.Reply real =
              node.send(RawClient.head("GET", target.replace("/v1/events", "/none")));
          byte[] body = target.equals("/v1/fleet") ? fleet : real.body().getBytes(UTF_8);
          try (exchange) {
            exchange.getResponseHeaders().set("Content-Type", real.header("Content-Type"));
            exchange.sendResponseHeaders(real.status(), body.length);
            exchange.getResponseBody().write(body);
          }
        });
    server.start();
    return server;
  }
}
