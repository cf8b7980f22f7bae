package repmesh.node.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.logging.Level;
import java.util.logging.Logger;
import org.assertj.core.api.ListAssert;
import org.awaitility.Awaitility;
import org.awaitility.core.ThrowingRunnable;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import org.openqa.selenium.WebDriverException;
import org.openqa.selenium.WindowType;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.openqa.selenium.interactions.Actions;
import org.openqa.selenium.logging.LogEntry;
import org.openqa.selenium.logging.LogType;

/** A real Chromium, with no screen, that can reach nothing but this machine. */
final class Browser implements AutoCloseable {
  /** Selenium warns of every version of a debugging protocol that we do not use. */
  private static final Logger SELENIUM = Logger.getLogger("org.openqa.selenium");

  private final ChromeDriver driver;

  Browser() {
    SELENIUM.setLevel(Level.SEVERE);
    var options = new ChromeOptions().setBinary(Programs.require("chromium").toFile());
    options.addArguments(
        "--headless",
        // The sandbox does not start for root, or in most containers.
        "--no-sandbox",
        "--disable-dev-shm-usage",
        "--no-proxy-server",
        "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
        "--window-size=1440,1100");
    // Tests make their own certificates.
    options.setAcceptInsecureCerts(true);
    var service =
        new ChromeDriverService.Builder()
            .usingDriverExecutable(Programs.require("chromedriver").toFile())
            .build();
    driver = new ChromeDriver(service, options);
  }

  /** In a new tab, which knows no token. */
  void open(String url) {
    String old = driver.getWindowHandle();
    String fresh = driver.switchTo().newWindow(WindowType.TAB).getWindowHandle();
    driver.switchTo().window(old).close();
    driver.switchTo().window(fresh).get(url);
  }

  /** In one more window. The others stay open, and can be seen. */
  void openBeside(String url) {
    driver.switchTo().newWindow(WindowType.WINDOW).get(url);
  }

  /** Waits until the texts of the visible elements that match pass the check. */
  void see(String selector, Consumer<ListAssert<String>> check) {
    await(() -> check.accept(assertThat(texts(selector)).as(selector)));
  }

  void see(String selector, String... parts) {
    await(() -> assertThat(String.join("\n", texts(selector))).as(selector).contains(parts));
  }

  List<String> texts(String selector) {
    return list(
        """
        [...document.querySelectorAll(`%s`)].filter(e => e.checkVisibility())
            .map(e => e.innerText.replace(/\\s+/g, ' ').trim())
        """
            .formatted(selector));
  }

  void enter(String selector, String text) {
    driver
        .findElement(By.cssSelector(selector))
        .sendKeys(Keys.chord(Keys.CONTROL, "a"), Keys.DELETE, text, Keys.ENTER);
  }

  /** Again, if the element was drawn anew just then. */
  void click(String selector) {
    await(() -> driver.findElement(By.cssSelector(selector)).click());
  }

  void run(String script) {
    driver.executeScript(script);
  }

  /** Waits until the expression is true. */
  void awaitThat(String expression) {
    await(() -> assertThat(evaluate(expression)).as(expression).isEqualTo(true));
  }

  /** Into whatever has the focus. */
  void pressEnter() {
    new Actions(driver).sendKeys(Keys.ENTER).perform();
  }

  void preferColours(String scheme) {
    driver.executeCdpCommand(
        "Emulation.setEmulatedMedia",
        Map.of("features", List.of(Map.of("name", "prefers-color-scheme", "value", scheme))));
  }

  Object evaluate(String expression) {
    return Objects.requireNonNull(driver.executeScript("return " + expression), expression);
  }

  long number(String expression) {
    return ((Number) evaluate(expression)).longValue();
  }

  List<String> list(String expression) {
    return ((List<?>) evaluate(expression)).stream().map(String::valueOf).toList();
  }

  /** Exceptions and breaches of the page's policy since the last call, but not refused requests. */
  List<String> errors() {
    return driver.manage().logs().get(LogType.BROWSER).getAll().stream()
        .filter(entry -> entry.getLevel().equals(Level.SEVERE))
        .map(LogEntry::getMessage)
        .filter(message -> !message.contains("Failed to load resource"))
        .toList();
  }

  @Override
  public void close() {
    driver.quit();
  }

  private static void await(ThrowingRunnable check) {
    Awaitility.await()
        .atMost(Duration.ofMinutes(1))
        .pollDelay(Duration.ZERO)
        .pollInterval(Duration.ofMillis(50))
        .pollInSameThread()
        // The page may be drawn anew, or loaded again, at any moment.
        .ignoreExceptionsInstanceOf(WebDriverException.class)
        .untilAsserted(check);
  }
}
