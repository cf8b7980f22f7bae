package repmesh.sensor.read;

import java.net.InetAddress;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import repmesh.core.log.entry.Prefix;

/** Tells whether the sender of an HTTP request may have only passed it on, as a CDN does. */
final class Proxies {
  /** Each may have a port after it, and IPv6 brackets around it. */
  private static final Pattern ADDRESS =
      Pattern.compile("(?:\\d{1,3}\\.){3}\\d{1,3}|[23]\\p{XDigit}{3}:[\\p{XDigit}:]+");

  private static final Pattern ANY_LITERAL = Pattern.compile("[\\p{XDigit}:.]+");

  private final boolean areAllKnown;
  private final Consumer<String> caveats;

  /** Known proxies are spared later, as home or partners. */
  Proxies(boolean areAllKnown, Consumer<String> caveats) {
    this.areAllKnown = areAllKnown;
    this.caveats = caveats;
  }

  /**
   * A CDN adds its client's public address to whatever the header held. With none there, the
   * attacker is the sender or within its network, as behind a NAT. {@code xff} is only one hop.
   */
  boolean mayHaveForwarded(Row alert) {
    String header = alert.find("http.xff");
    boolean namesAClient =
        header == null
            ? alert.find("xff") != null
            : hasPublicAddress(header) || hasPublicAddress(alert.textOr("xff", ""));
    return namesAClient && mayBeUnlisted();
  }

  /**
   * In Suricata's xff mode {@code overwrite}, the client is whatever the header says. Only the
   * other mode writes {@code xff}.
   */
  boolean mayBeFromTheHeader(Row alert, @Nullable Prefix client) {
    boolean isNamed =
        client != null
            && alert.find("xff") == null
            && Stream.of(ADDRESS, ANY_LITERAL)
                .flatMap(form -> form.matcher(alert.textOr("http.xff", "")).results())
                .anyMatch(hop -> client.equals(AddressParser.parse(hop.group())));
    if (isNamed) {
      caveats.accept(
          "alerts whose client is also in X-Forwarded-For accuse nobody; enable Suricata's xff, in the mode extra-data");
    }
    return isNamed;
  }

  /** Asked only of an attack that would otherwise count, since it tells the operator. */
  boolean mayBeUnlisted() {
    if (!areAllKnown) {
      caveats.accept(
          "attacks over HTTP that a CDN may have passed on get nobody blocked; put your CDNs, if any,"
              + " in --partners, and add --no-other-proxies");
    }
    return !areAllKnown;
  }

  private static boolean hasPublicAddress(String header) {
    return ADDRESS.matcher(header).results().anyMatch(hop -> isPublic(hop.group()));
  }

  private static boolean isPublic(String text) {
    try {
      InetAddress address = InetAddress.ofLiteral(text);
      return !address.isLoopbackAddress()
          && !address.isSiteLocalAddress()
          && !address.isLinkLocalAddress()
          && !address.isAnyLocalAddress();
    } catch (IllegalArgumentException _) {
      return false;
    }
  }
}
