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
import repmesh.node.http.RawClient;
import repmesh.node.http.Served;

/** The console shows nothing old without a mark, on a mesh of six in which two are a quorum. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@SuppressWarnings("NullAway.Init")
final class ConsoleAgeTest {
  private static final String LIVE = "#block-list li:not(.ended) .mono";

  /** Lets a test hold answers back, move the page's clocks on, and hide the tab. */
  private static final String CONTROLS =
      """
      const [fetchNow, wall, steady] = [fetch, Date.now, performance.now.bind(performance)];
      let skippedMs = 0, part, gate, open;
      window.held = 0;
      window.asked = [];
      window.fetch = async (path, options) => {
        asked.push(path);
        const response = await fetchNow(path, options);
        if (part && path.includes(part)) {
          held++;
          await gate;
        }
        return response;
      };
      window.release = () => ([part, window.held] = [undefined, 0], open?.());
      window.hold = (some) => (release(), part = some, gate = new Promise((it) => (open = it)));
      window.skip = (ms) => (skippedMs += ms);
      Date.now = () => wall() + skippedMs;
      performance.now = () => steady() + skippedMs;
      window.hide = (value) => {
        Object.defineProperty(document, 'hidden', { value, configurable: true });
        document.dispatchEvent(new Event('visibilitychange'));
      };
      window.text = (selector) => [...document.querySelectorAll(selector)].map((it) => it.innerText).join(' ');
      """;

  @AutoClose private Browser browser;
  @AutoClose private SmallMesh mesh;

  @BeforeAll
  void start(@TempDir Path folder) throws IOException {
    browser = new Browser();
    mesh = new SmallMesh(folder, 6);
    mesh.startAll();
  }

  @AfterEach
  void thePageHadNoError() {
    assertThat(browser.errors()).isEmpty();
  }

  @Test
  void afterTwoSlowListsALiftedBlockIsNeverLiveUnderFresh() {
    block("45.3.1.0/24");
    signIn(mesh);
    browser.see(LIVE, "45.3.1.0/24");
    for (int pause = 0; pause < 2; pause++) {
      browser.run("hold('v1/blocks')");
      browser.awaitThat("held > 0");
      browser.run("skip(8000)");
    }
    lift("45.3.1.0/24");
    browser.see("#banner", "DOES NOT ANSWER");

    forbid("text('#condition') === 'FRESH' && text('%s').includes('45.3.1.0/24')".formatted(LIVE));
    browser.run("release()");
    browser.see("#block-list .ended", "45.3.1.0/24 lifted");
    browser.see("#condition", "FRESH");
    assertNothingForbiddenWasShown();
  }

  @Test
  void aTabThatWasHiddenAsksOnlyForTheStatusAndIsMarkedUntilItHasCaughtUp() {
    block("45.3.2.0/24");
    signIn(mesh);
    browser.see(LIVE, "45.3.2.0/24");
    browser.run("hide(true); asked.length = 0");
    lift("45.3.2.0/24");
    browser.awaitThat("asked.length >= 2");
    assertThat(browser.list("asked")).containsOnly("v1/status");

    browser.run("skip(60000)");
    browser.awaitThat("(window.count ??= asked.length) + 2 <= asked.length");
    assertThat(browser.evaluate("hold('v1/blocks'), hide(false), text('#condition')"))
        .isNotEqualTo("FRESH");
    browser.run("release()");
    browser.see("#block-list .ended", "45.3.2.0/24 lifted");
    browser.see("#condition", "FRESH");
  }

  @Test
  void theFleetIsMarkedOnReturnUntilItHasBeenReadAgain() {
    signIn(mesh);
    browser.click("#to-fleet");
    browser.see("#fleet-summary", "6 nodes");
    browser.click("#to-overview");
    browser.see("#blocks h2", "Live blocks");
    browser.run("skip(60000); hold('v1/fleet')");
    forbid("text('#condition') === 'FRESH' && document.getElementById('fleet').checkVisibility()");
    browser.run("location.hash = 'fleet'");
    browser.awaitThat("held > 0");
    assertNothingForbiddenWasShown();

    browser.run("release()");
    browser.see("#condition", "FRESH");
  }

  @Test
  void aLookupFollowsABlockThatThePolicyOverrides() {
    block("45.3.3.0/24");
    changePolicy("allow", "45.3.3.0/24");
    signIn(mesh);
    browser.enter("#subject", "45.3.3.7");
    browser.see("#why", "although the mesh blocks");
    lift("45.3.3.0/24");
    browser.see("#why", "Allowed: it is on");

    changePolicy("deny", "45.3.4.0/24");
    browser.enter("#subject", "45.3.4.7");
    browser.see("#why", "Denied by the policy. The mesh does not block it");
    block("45.3.4.0/24");
    browser.see("#why", "and the mesh blocks 45.3.4.0/24 too");
    browser.see("#why dl", "Quorum held until");
    browser.enter("#within", "45.3.4.0/24");
    browser.see("#block-kinds", "1 by the mesh, 1 denied");
    browser.see("#block-count", texts -> texts.containsExactly("1 in 45.3.4.0/24"));
    browser.see(LIVE, rows -> rows.hasSize(1));
    lift("45.3.4.0/24");
    browser.see("#why", "Denied by the policy. The mesh does not block it");
  }

  @Test
  void aLookupIsMarkedUntilItHasFollowedNewSupport() {
    block("45.3.5.0/24");
    signIn(mesh);
    browser.enter("#subject", "45.3.5.7");
    browser.see("#why", "2 reporters at 2 sites");
    browser.awaitThat("!text('#why h2').includes('CHANGED')");
    browser.run("hold('v1/why')");
    mesh.say("attack", List.of("45.3.5.0/24"), 4);
    browser.see("#why h2", "HAS CHANGED SINCE");
    browser.run("release()");
    browser.see("#why", "3 reporters at 3 sites");
    browser.see("#why h2", texts -> texts.singleElement().asString().doesNotContain("CHANGED"));
  }

  @Test
  void aLookupDoesNotKeepAnAllowThatCameAndWentBetweenTwoRounds() throws IOException {
    block("45.3.20.0/24");
    signIn(mesh);
    browser.run(
        """
        const send = fetch, gate = new Promise((it) => (window.proceed = it));
        window.fetch = (path, options) =>
            path.includes('v1/why') ? (window.waits = true, gate.then(() => send(path, options))) : send(path, options);
        """);
    browser.enter("#subject", "45.3.20.7");
    browser.awaitThat("window.waits === true");
    browser.run("hide(true)");
    mesh.client(0).post("/v1/allowlist", "{'prefix':'45.3.20.0/24'}");
    awaitState("45.3.20.0/24", "allowed");
    browser.run("proceed()");
    browser.see("#why h2", "ALLOWED");
    browser.awaitThat("!text('#why').includes('so far')");
    mesh.client(0).send(RawClient.head("DELETE", "/v1/allowlist/45.3.20.0/24"));
    awaitState("45.3.20.0/24", "block");
    browser.run("hide(false)");
    browser.see("#why h2", "45.3.20.0/24 BLOCKED");
  }

  @Test
  void aFilterThatIsChangedDuringASlowListNeverShowsTheOldRows() {
    block("45.3.21.0/24");
    signIn(mesh);
    browser.see(LIVE, "45.3.21.0/24");
    browser.run("hold('v1/blocks')");
    browser.awaitThat("held > 0");
    lift("45.3.21.0/24");
    browser.enter("#within", "45.3.21.0/24");
    browser.see("#block-list", "Asking");
    forbid("text('%s').includes('45.3.21.0/24')".formatted(LIVE));
    browser.run("release()");
    browser.see("#block-list", "Nothing in 45.3.21.0/24 is blocked");
    assertNothingForbiddenWasShown();
  }

  @Test
  void lookupsThatKeepCuttingRoundsShortDoNotKeepThePageFresh() {
    signIn(mesh);
    browser.run(
        """
        hold('v1/status');
        let host = 0;
        window.typing = setInterval(() => (skip(1000), (location.hash = `why=45.3.22.${++host}`)), 200);
        """);
    browser.see("#banner", "DOES NOT ANSWER");
    browser.run("clearInterval(typing); release()");
    browser.see("#condition", "FRESH");
  }

  @Test
  void aMovingPointerHoldsTheOrderOfRowsButNotWhatTheySay() {
    block("45.3.6.0/24");
    signIn(mesh);
    browser.see(LIVE, "45.3.6.0/24");
    // With no timer to end it, the hold lasts however slow this machine is.
    browser.run(
        """
        const timer = setTimeout;
        window.move = () => {
          window.setTimeout = () => -1;
          document.getElementById('block-list').dispatchEvent(new PointerEvent('pointermove'));
          window.setTimeout = timer;
        };
        move();
        window.moving = setInterval(move, 100);
        """);
    lift("45.3.6.0/24");
    block("45.3.7.0/24");
    browser.see("#block-list .ended", "45.3.6.0/24 lifted");
    browser.see("#block-kinds", "New rows wait");
    assertThat(browser.texts(LIVE)).doesNotContain("45.3.7.0/24");

    browser.run(
        "clearInterval(moving); document.getElementById('block-list').dispatchEvent(new PointerEvent('pointermove'))");
    browser.see(LIVE, "45.3.7.0/24");
  }

  @Test
  void aSyncingNodeIsShownWithNoDecision(@TempDir Path folder) throws IOException {
    try (var own = new SmallMesh(folder, 3)) {
      own.startAll();
      own.say("attack", List.of("45.3.8.0/24"), 1);
      signIn(own);
      browser.enter("#subject", "45.3.8.7");
      browser.see("#why h2", "/24 BLOCKED");
      forbid(
          """
          text('#condition') === 'SYNCING'
              && (text('#why h2').includes('BLOCKED') || text('.tile.blocks b') !== '–' || text('%s') !== '')
          """
              .formatted(LIVE));
      InetSocketAddress api = own.address(0);
      List.of(0, 1, 2).forEach(own::stop);
      own.startAt(0, api);
      browser.see("#banner", "SYNCING");
      browser.see("#why .error", "syncing");
      assertNothingForbiddenWasShown();
    }
  }

  @Test
  void aDoubleClickOnASlowLinkStartsOneConsole() {
    browser.open(mesh.url(0));
    browser.see("#sign-in", "A read token is enough");
    browser.run(CONTROLS + "hold('v1/status')");
    browser.enter("#token", "read-token");
    browser.click("#sign-in button");
    browser.awaitThat("held === 2");
    browser.run("asked.length = 0; hold('v1/')");
    browser.awaitThat("held > 0");
    assertThat(browser.list("asked")).containsOnlyOnce("v1/status");
  }

  private void block(String prefix) {
    mesh.say("attack", List.of(prefix), 0, 1);
    Served.await("the certificate", () -> isCertified(prefix));
  }

  private void awaitState(String prefix, String state) {
    Served.await(
        state,
        () -> mesh.client(0).read("/v1/prefixes/" + prefix).get("state").asString().equals(state));
  }

  private boolean isCertified(String prefix) {
    String path = "/v1/blocks?allowed=true";
    return mesh.client(0)
        .read(path)
        .get("blocks")
        .valueStream()
        .anyMatch(
            it -> it.get("prefix").asString().equals(prefix) && it.get("certified").asBoolean());
  }

  private void lift(String prefix) {
    mesh.say("clear", List.of(prefix), 0, 1, 2, 3);
    Served.await("the lift", () -> !isCertified(prefix));
  }

  private void changePolicy(String kind, String prefix) {
    String change = mesh.signedPolicy(kind, prefix, "").format();
    Served.await(
        "the policy", () -> mesh.client(0).post("/v1/policy/changes", change).status() == 200);
  }

  /** From now on, notes whether the condition holds after any change of the page. */
  private void forbid(String condition) {
    browser.run(
        """
        window.wasShown = false;
        new MutationObserver(() => (wasShown ||= %s))
            .observe(document.body, { subtree: true, childList: true, attributes: true });
        """
            .formatted(condition));
  }

  private void assertNothingForbiddenWasShown() {
    assertThat(browser.evaluate("wasShown")).isEqualTo(false);
  }

  private void signIn(SmallMesh of) {
    browser.open(of.url(0) + "#token=read-token");
    browser.see("#identity", "node-0");
    browser.run(CONTROLS);
  }
}
