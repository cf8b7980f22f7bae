package repmesh.sensor.detect;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import repmesh.core.decision.state.Allowlist;
import repmesh.core.log.entry.Prefix;

/**
 * What the operator knows of addresses.
 *
 * @param home the sensor's own networks, never accused
 * @param partners never accused, and confirmed benign when the mesh suspects them
 * @param honeypots addresses that nobody honest connects to
 * @param v4Length the length of the prefix that a verdict names, as is {@code v6Length}
 * @param knowsProxies every CDN or proxy in front of home is at home or a partner
 */
public record Networks(
    Allowlist home,
    Allowlist partners,
    Allowlist honeypots,
    int v4Length,
    int v6Length,
    boolean knowsProxies) {
  public static final int USUAL_V4_LENGTH = 24;
  public static final int USUAL_V6_LENGTH = 48;

  /**
   * Addresses that mean something else at every other site: private ones, those of translators and
   * relays, and all of IPv6 but its global unicast.
   */
  public static final List<Prefix> PRIVATE =
      Stream.of(
              "0.0.0.0/8",
              "10.0.0.0/8",
              "100.64.0.0/10",
              "127.0.0.0/8",
              "169.254.0.0/16",
              "172.16.0.0/12",
              "192.0.0.0/24",
              "192.88.99.0/24",
              "192.168.0.0/16",
              "224.0.0.0/3",
              "::/3",
              "4000::/2",
              "8000::/1")
          .map(Prefix::parseAnyLength)
          .toList();

  private static final Prefix TEREDO = Prefix.parseAnyLength("2001::/32");
  private static final Prefix SIX_TO_FOUR = Prefix.parseAnyLength("2002::/16");
  private static final int SIX_TO_FOUR_SITE_LENGTH = 48;

  /** Any stranger may be a proxy. */
  public Networks(
      Allowlist home, Allowlist partners, Allowlist honeypots, int v4Length, int v6Length) {
    this(home, partners, honeypots, v4Length, v6Length, false);
  }

  /** Knows only the private networks. */
  public static Networks usual() {
    var none = new Allowlist(List.of());
    return new Networks(new Allowlist(PRIVATE), none, none, USUAL_V4_LENGTH, USUAL_V6_LENGTH);
  }

  /** The same text for the same options, in every run. */
  String describe() {
    return List.of(
            home.networks(),
            partners.networks(),
            honeypots.networks(),
            v4Length,
            v6Length,
            knowsProxies)
        .toString();
  }

  Networks withPartners(List<Prefix> more) {
    return new Networks(home, partners.with(more), honeypots, v4Length, v6Length, knowsProxies);
  }

  /**
   * The prefix to accuse for an address. Votes add up only on exactly the same prefix, so a partner
   * next door does not narrow it. Only home does.
   */
  @Nullable Prefix around(Prefix address) {
    if (partners.covers(address)
        || (SIX_TO_FOUR.contains(address) && isSpared(gatewayOf(address)))) {
      return null;
    }
    return pieceWith(address, home.subtractFrom(address.widenedTo(lengthFor(address))));
  }

  /** Tells our own public addresses. With no home named, any public one may be ours. */
  public Predicate<Prefix> publicHome() {
    var unrouted = new Allowlist(PRIVATE);
    boolean isNamed = !unrouted.coversAll(home);
    return address ->
        home.covers(address) ? !unrouted.covers(address) : !isNamed || honeypots.covers(address);
  }

  /** Whether it is narrower than what a verdict names. */
  public boolean isPartOfAPrefix(Prefix network) {
    return network.length() > lengthFor(network);
  }

  /** The networks, and the 6to4 sites whose gateways are in them. */
  public static Allowlist withTheirSixToFour(Collection<Prefix> networks) {
    var all = new ArrayList<>(networks);
    networks.stream()
        .filter(it -> !it.v6())
        .forEach(it ->
            all.add(
                new Prefix(true, SIX_TO_FOUR.high() | (it.high() >>> 16), 0, 16 + it.length())));
    return new Allowlist(all);
  }

  private boolean isSpared(Prefix address) {
    return home.covers(address) || partners.covers(address);
  }

  private static Prefix gatewayOf(Prefix sixToFour) {
    return Prefix.v4((int) (sixToFour.high() >>> 16), 32);
  }

  /** Teredo's clients all share their server's /64, and a 6to4 site is one IPv4 address. */
  private int lengthFor(Prefix address) {
    if (!address.v6()) {
      return v4Length;
    }
    if (TEREDO.contains(address)) {
      return address.length();
    }
    return SIX_TO_FOUR.contains(address) ? Math.max(v6Length, SIX_TO_FOUR_SITE_LENGTH) : v6Length;
  }

  private static @Nullable Prefix pieceWith(Prefix address, List<Prefix> pieces) {
    for (Prefix piece : pieces) {
      if (piece.contains(address)) {
        return piece;
      }
    }
    return null;
  }
}
