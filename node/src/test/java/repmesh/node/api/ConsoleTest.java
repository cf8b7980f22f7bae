package repmesh.node.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import repmesh.node.crypto.Ed25519;
import repmesh.node.http.Served;

/** The console in a real browser, on a mesh of six in which two nodes are a quorum. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@SuppressWarnings("NullAway.Init")
final class ConsoleTest {
  private static final String BLOCKS = "#block-list li:not(.ended) .mono";

  @AutoClose private Browser browser;
  @AutoClose private SmallMesh mesh;

  @BeforeAll
  void start(@TempDir Path folder) throws IOException {
    browser = new Browser();
    mesh = new SmallMesh(folder, 6, SmallMesh.bouncers());
    mesh.startAll();
  }

  @AfterEach
  void thePageHadNoError() {
    assertThat(browser.errors()).isEmpty();
  }

  @Test
  void itShowsNothingUntilGivenATokenAndAReadTokenIsEnough() {
    browser.open(mesh.url(5));
    browser.see("#sign-in", "A read token is enough");
    browser.enter("#token", "a-guess");
    browser.see("#refusal", "The token is wrong");
    assertThat(browser.texts("main")).isEmpty();

    browser.enter("#token", "read-token");
    browser.see("header", "node-5 at site-5", "FRESH");
    browser.see(".tile.heard", "6 / 6");
    browser.see("#health", "takes entries", "version 1", "crowdsec");
    assertThat(browser.texts("#banner")).isEmpty();

    browser.click("#sign-out");
    browser.see("#sign-in", "A read token is enough");
  }

  @Test
  void itLoadsNothingFromElsewhereAndLeavesNoTokenInTheAddress() {
    signIn(mesh, 5);
    browser.see("#legend", "site-0");
    assertThat(browser.evaluate("location.href")).isEqualTo(mesh.url(5));
    assertThat(browser.list("performance.getEntriesByType('resource').map(r => r.name)"))
        .anyMatch(url -> url.contains("uPlot"))
        .allMatch(url -> url.startsWith(mesh.url(5)) && !url.contains("read-token"));
    assertThat(mesh.client(5).get("/").header("Content-Security-Policy"))
        .startsWith("default-src 'self';");
    assertThat(List.of("../api/openapi.json", "..%2Fnode.flags", "index.html", "nothing.js"))
        .allMatch(file -> mesh.client(5).get("/console/" + file).status() == 404);
  }

  @Test
  void aBlockAppearsAsItHappensSaysWhyAndIsStruckOutWhenLifted() {
    List<String> prefix = List.of("198.51.100.0/24");
    signIn(mesh, 5);
    browser.see("#block-list li", rows -> rows.isNotEmpty());
    mesh.say("attack", prefix, 0, 1);
    browser.see(BLOCKS, rows -> rows.startsWith("198.51.100.0/24"));

    browser.click("#block-list a");
    browser.see("#why h2", "198.51.100.0/24 BLOCKED");
    browser.see("#why tbody", "node-0 site-0 scan 0.90", "node-1 site-1 scan 0.90");
    browser.see("#why dl", "Threshold 21.0%", "Until");

    mesh.say("clear", prefix, 2, 3);
    browser.see("#why h2", "198.51.100.0/24 NOT BLOCKED");
    browser.see("#block-list .ended", "198.51.100.0/24 lifted");
  }

  @Test
  void aLocalBlockIsListedAsSuchUntilAQuorumClearsIt() {
    String verdict = "[{'prefix':'%s','stance':'attack','category':'scan','confidence':1}]";
    mesh.client(5).post("/v1/verdicts", verdict.formatted("198.18.1.0/24"));
    signIn(mesh, 5);
    browser.see("#block-list", "198.18.1.0/24 only here");
    mesh.client(5).post("/v1/verdicts", verdict.formatted("198.18.2.0/24"));
    browser.see("#block-list", "198.18.2.0/24 only here");

    mesh.say("clear", List.of("198.18.1.0/24"), 2, 3);
    browser.see("#block-list .ended", "198.18.1.0/24 lifted");
  }

  @Test
  void aDenyIsListedAsSuchAndItsNoteStaysText(@TempDir Path folder) throws IOException {
    try (var third = new SmallMesh(folder, 3)) {
      third.startAll();
      third
          .client(0)
          .post("/v1/policy/changes", third.signedPolicy("deny", "198.18.3.0/24", "").format());
      signIn(third, 1);
      browser.see("#block-list", "198.18.3.0/24 denied");
      third
          .client(0)
          .post(
              "/v1/policy/changes",
              third.signedPolicy("deny", "198.18.4.0/24", "<b>case 9</b>").format());
      browser.see("#block-list", "198.18.4.0/24 denied");
      browser.enter("#subject", "198.18.4.1");
      browser.see("#why", "DENIED", "<b>case 9</b>");
      signIn(mesh, 5);
    }
  }

  @Test
  void aSearchFindsTheBlockOverAnAddressAndExplainsAMistake() {
    mesh.say("attack", List.of("2001:db8:7::/48"), 0, 1);
    signIn(mesh, 5);
    browser.see(BLOCKS, "2001:db8:7::/48");
    browser.enter("#subject", "2001:db8:7::25");
    browser.see("#why h2", "2001:db8:7::/48 BLOCKED");
    browser.enter("#subject", "192.0.2.300");
    browser.see("#why .error", "192.0.2.300");
  }

  @Test
  void theListNarrowsToANetworkAndStaysLive() {
    mesh.say("attack", List.of("2001:db8:a:1::/64", "203.0.113.0/24"), 0, 1);
    signIn(mesh, 5);
    browser.see(BLOCKS, "2001:db8:a:1::/64", "203.0.113.0/24");
    browser.enter("#within", "2001:db8:a::/48");
    browser.see(BLOCKS, rows -> rows.containsExactly("2001:db8:a:1::/64"));

    mesh.say("attack", List.of("2001:db8:b::/48", "32.1.0.0/16"), 0, 1);
    mesh.say("attack", List.of("2001:db8:a::9/128"), 0, 1);
    browser.see(BLOCKS, rows -> rows.containsExactly("2001:db8:a::9/128", "2001:db8:a:1::/64"));
    browser.enter("#within", "203.0.113.5/24");
    browser.see("#block-list", "host bits are set");
  }

  @Test
  void aLiarsSiteSinksInTheChartAndComesFirstInTheTables() {
    List<String> smeared = IntStream.range(0, 120).mapToObj(i -> "192.0.2." + i + "/32").toList();
    signIn(mesh, 5);
    browser.see("#legend", "site-4 1.00");
    mesh.say("attack", smeared, 4);
    mesh.confirmBenign(smeared, 0, 1, 2, 3);

    browser.see("#legend", "site-4 0.0", "site-3 1.00");
    browser.see("#sites tbody tr:first-child", "site-4");
    browser.see("#reporters tbody tr:first-child", "node-4", "discredited");
    browser.click("#reporters button");
    browser.see("#reporters .reason", mesh.id(4), "wrong");
    browser.click("#sites button[value='site-2']");
    browser.see("#reporters button", rows -> rows.containsOnly("node-2"));
    browser.see("#legend", "site-2", "5 others");
    browser.click("#span [value=day]");
    browser.click("#measure [value=lowest]");
    browser.see("#credibility [aria-pressed=true]", on -> on.containsExactly("Lowest seat", "Day"));
  }

  @Test
  void aNameThatLooksLikeMarkupIsShownAsText() {
    String guest = "{'key':'%s','name':'<img/src=x>'}".formatted(Ed25519.generate().key());
    assertThat(mesh.client(5).post("/v1/guests", guest).status()).isEqualTo(200);
    signIn(mesh, 5);
    browser.see("#reporters", "<img/src=x>");
  }

  @Test
  void aBannerShowsWhileTheNodeIsSyncingStaleOrGone(@TempDir Path folder) throws IOException {
    try (var lonely = new SmallMesh(folder, 3)) {
      lonely.start(0);
      signIn(lonely, 0);
      browser.see("#banner", "THIS NODE IS SYNCING");

      lonely.skip(31_000);
      browser.see("#banner", "THIS NODE IS STALE");
      browser.see(".tile.heard", " / 3");
      assertThat(browser.evaluate("document.title")).asString().startsWith("STALE");
      assertThat(
              browser.number(
                  """
                  document.querySelector('main').style.height = '9000px', scrollTo(0, 5000),
                      document.getElementById('banner').getBoundingClientRect().top
                  """))
          .isZero();

      lonely.start(1);
      lonely.start(2);
      browser.see("#condition", "FRESH");
      assertThat(browser.texts("#banner")).isEmpty();

      lonely.stop(0);
      browser.see("#banner", "THIS NODE DOES NOT ANSWER");
    }
  }

  @Test
  void howeverManyBlocksThereAreThePageFetchesAndHoldsFew() {
    signIn(mesh, 5);
    mesh.say("attack", SmallMesh.prefixes(0, 5_000), 0, 1);
    browser.see("#block-count", "newest 100 of 5,0");
    browser.see("#block-list li", rows -> rows.hasSize(100));
    // Until all are certified, an answer lists the newest local blocks too.
    CheckedClient client = mesh.client(5);
    Served.await(
        "the certificates",
        () -> client.read("/v1/blocks/newest?within=10.0.0.0/8").get("total").asInt() == 5_000);

    signIn(mesh, 5);
    browser.see("#block-list li", rows -> rows.hasSize(100));
    assertThat(
            browser.number(
                """
                Math.max(...performance.getEntriesByType('resource')
                    .filter(r => r.name.includes('/v1/blocks')).map(r => r.decodedBodySize))
                """))
        .isBetween(1_000L, 20_000L);
    browser.enter("#within", "10.3.0.0/16");
    browser.see("#block-count", "256 in 10.3.0.0/16");
  }

  @Test
  void ofThreeThousandReportersItListsAHundredAndFindsAny(@TempDir Path folder) throws IOException {
    try (var large = new SmallMesh(folder, 1, 2_999)) {
      large.start(0);
      signIn(large, 0);
      browser.see("#reporter-count", "lowest 100 of 3,000");
      browser.see("#reporters tbody tr", rows -> rows.hasSize(100));
      browser.see("#sites tbody tr", rows -> rows.hasSize(40));
      browser.enter("#reporter-filter", "node-2999");
      browser.see("#reporters tbody td:first-child", rows -> rows.containsExactly("node-2999"));
    }
  }

  private void signIn(SmallMesh of, int seat) {
    browser.open(of.url(seat) + "#token=read-token");
    browser.see("#identity", "node-" + seat);
  }
}
