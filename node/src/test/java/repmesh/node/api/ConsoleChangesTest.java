package repmesh.node.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/** A console that is left open stays true, on a mesh of four in which one node is a quorum. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@SuppressWarnings("NullAway.Init")
final class ConsoleChangesTest {
  private static final String LIVE = "#block-list li:not(.ended) .mono";

  @AutoClose private Browser browser;
  @AutoClose private SmallMesh mesh;

  @BeforeAll
  void start(@TempDir Path folder) throws IOException {
    browser = new Browser();
    mesh = new SmallMesh(folder, 4);
    mesh.startAll();
  }

  @AfterEach
  void thePageHadNoError() {
    assertThat(browser.errors()).isEmpty();
  }

  @Test
  void aLookupCatchesUpWithALiftDuringAnOutage() throws IOException {
    mesh.say("attack", List.of("45.1.1.0/24"), 1);
    lookUp("45.1.1.7", "45.1.1.0/24 BLOCKED");
    InetSocketAddress api = mesh.address(0);
    mesh.stop(0);
    browser.see("#banner", "DOES NOT ANSWER");
    mesh.say("clear", List.of("45.1.1.0/24"), 1, 2, 3);
    mesh.startAt(0, api);
    browser.see("#why h2", "NOT BLOCKED");
    mesh.awaitFresh(0);
  }

  @Test
  void aLookupThatFailedInAnOutageIsAskedAgain() throws IOException {
    signIn(mesh);
    InetSocketAddress api = mesh.address(0);
    mesh.stop(0);
    browser.enter("#subject", "45.1.2.7");
    browser.see("#why .error", "does not answer");
    mesh.startAt(0, api);
    browser.see("#why h2", "NOT BLOCKED");
    mesh.awaitFresh(0);
  }

  @Test
  void aLookupFollowsTheNetworkAroundItAndCallsOnlyTheAddressAllowed() {
    lookUp("2001:db8:3::7", "NOT BLOCKED");
    mesh.say("attack", List.of("2001:db8:3::/48"), 1);
    browser.see("#why h2", "2001:db8:3::/48 BLOCKED");
    allow("2001:db8:3::/49");
    browser.see("#why h2", "2001:db8:3::7/128 ALLOWED");
  }

  @Test
  void anAddressAsADualStackServerLogsItIsLookedUpAsIpv4() {
    lookUp("::ffff:45.1.3.5", "45.1.3.5/32 NOT BLOCKED");
    mesh.say("attack", List.of("45.1.9.0/24"), 1);
    browser.enter("#within", "::ffff:45.1.9.5");
    browser.see("#block-count", "1 in ::ffff:45.1.9.5");
  }

  @Test
  void anAddressBehindNat64IsLookedUp() {
    lookUp("64:ff9b::1.2.3.4", "64:ff9b::102:304/128 NOT BLOCKED");
  }

  @Test
  void aLookupOfANetworkNamesTheBlocksInsideIt() {
    mesh.say("attack", List.of("45.2.1.0/24", "45.2.2.7/32"), 1);
    lookUp("45.2.0.0/16", "NOT BLOCKED");
    browser.see("#why .inside", "It holds 2 blocks", "45.2.1.0/24 blocked", "45.2.2.7/32 blocked");
    mesh.say("clear", List.of("45.2.1.0/24"), 1, 2, 3);
    browser.see("#why .inside", "It holds 1 block:");
  }

  @Test
  void thePiecesOfABlockAreCountedAndStruckOutWithIt() {
    mesh.say("attack", List.of("45.1.4.0/24"), 1);
    signIn(mesh);
    browser.enter("#within", "45.1.4.0/24");
    browser.see("#block-count", "1 in 45.1.4.0/24");
    allow("45.1.4.7/32");
    browser.see("#block-count", "8 in 45.1.4.0/24");
    browser.see("#block-list li", rows -> rows.hasSize(8));

    mesh.say("clear", List.of("45.1.4.0/24"), 1, 2, 3);
    browser.see(
        "#block-list .ended", rows -> rows.hasSize(8).allMatch(it -> it.contains("lifted")));
    browser.see("#block-count", "0 in 45.1.4.0/24");
  }

  @Test
  void aPieceThatIsCutAgainIsNotCalledLifted() {
    allow("45.1.7.7/32");
    mesh.say("attack", List.of("45.1.7.0/24"), 1);
    signIn(mesh);
    browser.enter("#within", "45.1.7.0/24");
    browser.see("#block-count", "8 in 45.1.7.0/24");

    allow("45.1.7.128/27");
    browser.see("#block-count", "9 in 45.1.7.0/24");
    assertThat(browser.texts("#block-list .ended")).isEmpty();
  }

  @Test
  void theCountIsOfTheListAndSaysWhenThatIsCut(@TempDir Path folder) throws IOException {
    try (var own = new SmallMesh(folder, 3)) {
      own.start(0);
      signIn(own);
      browser.see("#block-list", "syncing");
      assertThat(browser.evaluate("document.getElementById('block-count').textContent"))
          .isEqualTo("");

      own.start(1);
      own.start(2);
      List.of(0, 1, 2).forEach(own::awaitFresh);
      own.client(0)
          .post("/v1/policy/changes", own.signedPolicy("deny", "45.1.5.0/24", "").format());
      browser.see(LIVE, rows -> rows.hasSize(1));
      browser.see("#block-count", texts -> texts.containsExactly("1"));

      own.say("attack", SmallMesh.prefixes(0, 256), 1);
      browser.enter("#within", "10.0.0.0/16");
      browser.see("#block-count", "newest 100 of 256 in 10.0.0.0/16");
    }
  }

  @Test
  void aBlockWhoseLiftWaitsIsMarkedInTheListAndInAnOpenLookup(@TempDir Path folder)
      throws IOException {
    try (var own = new SmallMesh(folder, 6)) {
      own.startAll();
      own.say("attack", List.of("45.1.8.0/24"), 0, 1);
      signIn(own);
      browser.enter("#subject", "45.1.8.7");
      browser.see("#why h2", texts -> texts.singleElement().asString().contains("/24 BLOCKED as"));
      own.stop(4);
      own.stop(5);
      own.say("clear", List.of("45.1.8.0/24"), 2, 3);
      browser.see("#block-list", "45.1.8.0/24 stale");
      browser.see("#why h2", "STALE");
      browser.see("#condition", "FRESH");
    }
  }

  @Test
  void withoutAMajorityTheLightIsRed(@TempDir Path folder) throws IOException {
    try (var own = new SmallMesh(folder, 3)) {
      own.startAll();
      signIn(own);
      browser.see("#health li:has(.good)", "Support within reach");
      own.stop(1);
      own.stop(2);
      own.skip(40_000);
      browser.see("#health .warning", "A block is out of reach");
      browser.see("#health li:has(.bad)", "Support within reach needs over half the seats");
      browser.see("#health li:has(.bad)", "Own log needs 2 seats, hears 1");
    }
  }

  @Test
  void aTokenInCurlyQuotesIsWrong() {
    browser.open(mesh.url(0));
    browser.see("#sign-in", "A read token is enough");
    browser.enter("#token", "“read-token”");
    browser.see("#refusal", "The token is wrong");
  }

  @Test
  void eightConsolesOfOneNodeAllWork() {
    mesh.say("attack", List.of("45.1.6.0/24"), 1);
    try (var crowded = new Browser()) {
      for (int i = 0; i < 8; i++) {
        crowded.openBeside(mesh.url(0) + "#token=read-token");
        crowded.see(LIVE, "45.1.6.0/24");
        crowded.see("#condition", "FRESH");
      }
    }
  }

  private void allow(String network) {
    assertThat(mesh.client(0).post("/v1/allowlist", "{'prefix':'" + network + "'}").status())
        .isEqualTo(200);
  }

  private void lookUp(String subject, String heading) {
    signIn(mesh);
    browser.enter("#subject", subject);
    browser.see("#why h2", heading);
  }

  private void signIn(SmallMesh of) {
    browser.open(of.url(0) + "#token=read-token");
    browser.see("#identity", "node-0");
  }
}
