package repmesh.node.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import repmesh.core.decision.EarlyRule;
import repmesh.core.roster.Rules;
import repmesh.node.config.ApiTls;
import repmesh.node.config.Enforcing;

/** Signing in, the keyboard, and the rarer rows, on a mesh of six with the early tier on. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@SuppressWarnings("NullAway.Init")
final class ConsoleUseTest {
  /** The least ratio of any tone's pill to its ground, as WCAG 2 defines it. */
  private static final String LEAST_CONTRAST =
      """
      Math.min(...['good', 'warn', 'bad', 'local', 'none'].map((tone) => {
        const card = document.getElementById('blocks');
        const pill = card.appendChild(Object.assign(document.createElement('span'), { className: `pill ${tone}` }));
        const canvas = document.createElement('canvas').getContext('2d');
        const light = (...colours) => {
          colours.forEach((colour) => (canvas.fillStyle = colour, canvas.fillRect(0, 0, 1, 1)));
          const [r, g, b] = [...canvas.getImageData(0, 0, 1, 1).data].map((it) => it / 255)
              .map((it) => (it <= 0.04045 ? it / 12.92 : ((it + 0.055) / 1.055) ** 2.4));
          return 0.2126 * r + 0.7152 * g + 0.0722 * b + 0.05;
        };
        const style = getComputedStyle(pill);
        const ratio = light(getComputedStyle(card).backgroundColor, style.backgroundColor) / light(style.color);
        return Math.max(ratio, 1 / ratio);
      }))
      """;

  @AutoClose private Browser browser;
  @AutoClose private SmallMesh mesh;

  @BeforeAll
  void start(@TempDir Path folder) throws IOException {
    browser = new Browser();
    var usual = new Enforcing(Rules.DEFAULT.holdMillis(), List.of());
    var early = new EarlyRule(4, 0.1, 600_000, 100);
    mesh =
        new SmallMesh(
            folder,
            6,
            new Enforcing(usual.leaseMillis(), true, List.of(), usual.limiting(), early, 0));
    mesh.startAll();
  }

  @AfterEach
  void thePageHadNoError() {
    assertThat(browser.errors()).isEmpty();
  }

  @Test
  void aWrongLinkSaysSoAndARightOneWorksInTheSameTab() {
    browser.open(mesh.url(0) + "#token=a-guess");
    browser.see("#refusal", "The token is wrong");
    browser.run("location.hash = 'token=read-token'");
    browser.see("#identity", "node-0");
    assertThat(browser.evaluate("location.href")).isEqualTo(mesh.url(0));
  }

  @Test
  void aLiftIsShownWithThoseWhoSignedIt() {
    String prefix = "45.77.1.0/24";
    mesh.say("attack", List.of(prefix), 0, 1);
    browser.open(mesh.url(0) + "#token=read-token&why=" + prefix);
    browser.see("#why", "Blocked");
    String lift = mesh.signedPolicy("lift", prefix, "<b>ticket 7</b>").format();
    Awaitility.await().until(() -> mesh.client(0).post("/v1/policy/changes", lift).status() == 200);

    browser.see("#interventions", prefix, "key-0 and key-1", "<b>ticket 7</b>");
    browser.see("#why", "key-0 lifted " + prefix, "signed by key-0 and key-1");
    browser.see(
        "#why .finding > p",
        texts -> texts.isNotEmpty().noneMatch(it -> it.matches(".*\\dT\\d.*")));
    browser.see("#health", "Times shown");
  }

  @Test
  void theFocusStaysOnASiteAReporterAndARow() {
    mesh.say("attack", List.of("45.4.1.0/24"), 0, 1);
    signIn(mesh);
    focus("#reporters button[value='" + mesh.id(2) + "']");
    browser.pressEnter();
    browser.see("#reporters .reason", mesh.id(2));
    browser.see("#reporters button:focus", "node-2");

    focus("#sites button[value='site-3']");
    browser.pressEnter();
    browser.see("#sites .chosen button:focus", "site-3");

    focus("#block-list a[href*='45.4.1.0']");
    mesh.say("attack", List.of("45.4.2.0/24"), 0, 1);
    browser.see("#block-list", "45.4.2.0/24");
    browser.see("#block-list a:focus", "45.4.1.0/24");
  }

  @Test
  void theRateOfNewsDoesNotDependOnTheChartsSpan() {
    signIn(mesh);
    browser.see(".tile.news b", texts -> texts.singleElement().asString().matches("[0-9,]+"));
    browser.run(
        """
        const fetchNow = fetch;
        const none = { blocks: [], watched: [], heard: [], credibility: [], sites: [] };
        window.fetch = async (path, options) => !path.includes('history') ? fetchNow(path, options)
            : Response.json({ ...none, at_ms: [0, 1000], news_items: [0, path.endsWith('minutes') ? 70 : 0] });
        """);
    browser.click("#span [value=day]");
    browser.see(".tile.news b", texts -> texts.containsExactly("70"));
  }

  @Test
  void everyPillCanBeReadInLightAndDark() {
    signIn(mesh);
    for (String scheme : List.of("light", "dark")) {
      browser.preferColours(scheme);
      assertThat(((Number) browser.evaluate(LEAST_CONTRAST)).doubleValue())
          .as(scheme)
          .isGreaterThan(4.5);
    }
  }

  @Test
  void anEarlyBlockAndALimitAreListedAndExplainedAsSuch() {
    accuseWeakly("45.4.3.0/24", 1, 2, 3, 4);
    accuseWeakly("45.4.4.0/24", 1, 2, 3);
    signIn(mesh);
    browser.enter("#subject", "45.4.3.7");
    browser.see("#why h2", "BLOCKED EARLY");
    browser.enter("#subject", "45.4.4.7");
    browser.see("#why h2", "ON WATCH");

    mesh.client(0).post("/v1/suspicions", "[{'prefix':'45.4.4.0/24'}]");
    browser.see("#why h2", "RATE-LIMITED");
    browser.see("#block-list", "45.4.3.0/24 early", "45.4.4.0/24 limited");
    browser.see("#block-kinds", "1 early, 1 limited");
    browser.see("#tiles .watched", "0 blocked only here, 1 early");

    mesh.say("clear", List.of("45.4.3.0/24"), 0, 1, 2, 3, 4, 5);
    browser.see("#block-list .ended", "45.4.3.0/24 ended");
  }

  @Test
  void aBlockThatRunsOutIsCalledExpired(@TempDir Path folder) throws IOException {
    try (var own = new SmallMesh(folder, 3)) {
      own.startAll();
      own.say("attack", List.of("45.4.5.0/24"), 1);
      signIn(own);
      browser.see("#block-kinds", "1 by the mesh");
      browser.enter("#subject", "45.4.5.7");
      browser.see("#why h2", "/24 BLOCKED");
      own.skip(2 * Rules.DEFAULT.spanMillis());
      browser.see("#block-list .ended", "45.4.5.0/24 expired");
      browser.see("#why h2", "NOT BLOCKED");
    }
  }

  @Test
  void aQuorumWithNoCertificateIsNotPutDownToThisNode(@TempDir Path folder) throws IOException {
    try (var own = new SmallMesh(folder, 7)) {
      own.startAll();
      String verdict =
          "[{'prefix':'45.4.6.0/24','stance':'attack','category':'scan','confidence':0.8}]";
      own.client(1).post("/v1/verdicts", verdict);
      List.of(4, 5, 6).forEach(own::stop);
      own.client(0).post("/v1/verdicts", verdict);
      signIn(own);
      browser.see("#block-list", "45.4.6.0/24 uncertified");
      own.start(4);
      browser.see(".tile.blocks b", texts -> texts.containsExactly("1"));
      browser.see(
          "#block-list li", rows -> rows.singleElement().asString().doesNotContain("uncertified"));
    }
  }

  @Test
  void aSeatsAddressIsAllowed() {
    signIn(mesh);
    browser.enter("#subject", mesh.roster().rows().get(1).address().split(":", 2)[0]);
    browser.see("#why", "ALLOWED", "the mesh's own addresses");
  }

  @Test
  void overTlsAFleetOfHundredsOpensSiteBySite(@TempDir Path folder) throws Exception {
    String command =
        "openssl req -x509 -nodes -newkey rsa:2048 -keyout tls.key -out tls.crt -subj /CN=node";
    Process openssl =
        new ProcessBuilder(command.split(" ", -1))
            .directory(folder.toFile())
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();
    assertThat(openssl.waitFor()).isZero();
    try (var large = new SmallMesh(folder, 1, 199)) {
      InetSocketAddress tls = SmallMesh.freeAddress("127.0.0.1");
      large.startAt(
          0,
          new InetSocketAddress(tls.getAddress(), 0),
          new ApiTls(tls, folder.resolve("tls.crt"), folder.resolve("tls.key")));
      browser.open("https://127.0.0.1:" + tls.getPort() + "/#token=read-token&fleet");
      browser.see("#fleet-summary", "200 nodes");
      browser.see("#fleet h3", sites -> sites.hasSize(40));
      assertThat(browser.texts("#fleet tbody tr")).isEmpty();
      browser.click("#fleet button[value='site-7']");
      browser.see("#fleet tbody tr", rows -> rows.hasSize(5));
      browser.click("#fleet-open");
      browser.see("#fleet tbody tr", rows -> rows.hasSize(200));
    }
  }

  private void accuseWeakly(String prefix, int... seats) {
    String verdict =
        "[{'prefix':'%s','stance':'attack','category':'scan','confidence':0.28}]".formatted(prefix);
    for (int seat : seats) {
      assertThat(mesh.client(seat).post("/v1/verdicts", verdict).status()).isEqualTo(200);
    }
  }

  private void focus(String selector) {
    browser.awaitThat(
        "(document.querySelector(`%s`)?.focus(), document.activeElement.matches(`%<s`))"
            .formatted(selector));
  }

  private void signIn(SmallMesh of) {
    browser.open(of.url(0) + "#token=read-token");
    browser.see("#identity", "node-0");
  }
}
