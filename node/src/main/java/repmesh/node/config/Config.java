package repmesh.node.config;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import repmesh.core.gossip.PagePace;
import repmesh.core.host.Shelf;
import repmesh.core.log.entry.Prefix;
import repmesh.core.roster.Roster;
import repmesh.core.roster.Rules;

/**
 * How one node is set up. {@code deploy/repmesh.toml} explains each key.
 *
 * @param invitationFile null unless the node is a guest
 * @param volumePages only for a store that is yet to be made
 * @param retention null unless the node archives by itself
 * @param peerListen where it listens to peers; it dials from the same host
 * @param apiListen where the API speaks plain HTTP
 * @param apiTls null unless the API also speaks TLS
 * @param pageGapMillis 0 for the usual gap
 */
public record Config(
    Path keyFile,
    Path rosterFile,
    @Nullable Path invitationFile,
    Path dataDir,
    int volumePages,
    @Nullable RetentionSettings retention,
    InetSocketAddress peerListen,
    InetSocketAddress apiListen,
    @Nullable ApiTls apiTls,
    Tokens apiTokens,
    Rules rules,
    List<Prefix> allowlist,
    Path allowlistFile,
    long pageGapMillis,
    Enforcing enforcing) {
  private static final List<String> OWN_KEYS =
      List.of(
          "key_file",
          "roster_file",
          "invitation_file",
          "data_dir",
          "volume_pages",
          "threshold",
          "verdict_life_seconds",
          "block_hold_seconds",
          "allowlist",
          "allowlist_file",
          "page_gap_ms",
          "peers.listen",
          "api.listen",
          "api.plain_off_loopback",
          "api.tls_listen",
          "api.tls_certificate_file",
          "api.tls_key_file",
          "api.sensor_tokens",
          "api.read_tokens",
          "api.tokens");

  static final List<String> KEYS =
      Stream.of(OWN_KEYS, RetentionSettings.KEYS, Enforcing.KEYS).flatMap(List::stream).toList();

  private static final int PEER_PORT = 7300;
  private static final int API_PORT = 7400;
  private static final int API_TLS_PORT = 7443;
  private static final long DAY_SECONDS = 86_400;

  /** Throws {@link ConfigException}. Relative paths are taken from the file's own folder. */
  public static Config load(Path file) {
    Path folder = file.toAbsolutePath().resolveSibling(".").normalize();
    return TextFile.read("config", file, toml -> Settings.parse(toml).check(folder));
  }

  /** The config with the mesh's rules. Throws if the roster should state some, and does not. */
  public Config under(Roster roster) {
    RosterRules.checkStated(rules, roster);
    Rules shared = RosterRules.of(roster);
    return new Config(
        keyFile,
        rosterFile,
        invitationFile,
        dataDir,
        volumePages,
        retention,
        peerListen,
        apiListen,
        apiTls,
        apiTokens,
        shared,
        allowlist,
        allowlistFile,
        pageGapMillis,
        enforcing.withHold(shared.holdMillis()));
  }

  static Config read(ConfigFields in, Path folder) {
    return new Config(
        path(in, "key_file", folder),
        path(in, "roster_file", folder),
        in.has("invitation_file") ? path(in, "invitation_file", folder) : null,
        path(in, "data_dir", folder),
        in.has("volume_pages")
            ? (int) in.whole("volume_pages", 2, Shelf.VOLUME_PAGES)
            : Shelf.VOLUME_PAGES,
        RetentionSettings.read(in, folder),
        address(in, "peers.listen", new InetSocketAddress(PEER_PORT)),
        apiListen(in),
        apiTls(in, folder),
        Tokens.from(in),
        rules(in),
        in.has("allowlist") ? in.texts("allowlist", Prefix::parseAnyLength) : List.of(),
        pathOrInData(in, "allowlist_file", folder, "allowlist.txt"),
        in.has("page_gap_ms") ? in.whole("page_gap_ms", 0, PagePace.MOST_SET_MILLIS) : 0,
        Enforcing.read(in, folder, rules(in).holdMillis()));
  }

  static Path pathOrInData(ConfigFields in, String key, Path folder, String name) {
    return in.has(key) ? path(in, key, folder) : path(in, "data_dir", folder).resolve(name);
  }

  static Path path(ConfigFields in, String key, Path folder) {
    String path = in.text(key);
    in.require(!path.isBlank() && path.indexOf('\0') < 0, key, () -> "must be a path");
    return folder.resolve(path);
  }

  static InetSocketAddress address(ConfigFields in, String key, InetSocketAddress otherwise) {
    return in.has(key) ? in.text(key, text -> Address.parse(text).resolve()) : otherwise;
  }

  private static InetSocketAddress apiListen(ConfigFields in) {
    var usual = new InetSocketAddress(InetAddress.getLoopbackAddress(), API_PORT);
    InetSocketAddress listen = address(in, "api.listen", usual);
    // Lets other machines use the API with no certificate. Off, since tokens then travel in the
    // clear. Turn it on only on a private test network. The gain was not measured:
    // journal/package.md.
    boolean anywhere = in.has("api.plain_off_loopback") && in.flag("api.plain_off_loopback");
    in.require(
        anywhere || listen.getAddress().isLoopbackAddress(),
        "api.listen",
        () ->
            "is plain HTTP, so keep it on loopback; for other machines, set"
                + " api.tls_certificate_file and api.tls_key_file");
    return listen;
  }

  private static @Nullable ApiTls apiTls(ConfigFields in, Path folder) {
    // HTTPS lets clients on other machines use the API safely. Off, since it needs the operator's
    // certificate and opens a port. Turn it on for a remote console, scraper or sensor. Neither
    // gain nor cost was measured: journal/package.md.
    if (KEYS.stream().noneMatch(key -> key.startsWith("api.tls_") && in.has(key))) {
      return null;
    }
    return new ApiTls(
        address(in, "api.tls_listen", new InetSocketAddress(API_TLS_PORT)),
        path(in, "api.tls_certificate_file", folder),
        path(in, "api.tls_key_file", folder));
  }

  static Rules rules(ConfigFields in) {
    Rules usual = Rules.DEFAULT;
    double threshold = in.has("threshold") ? in.number("threshold") : usual.threshold();
    in.require(
        threshold >= usual.threshold() && threshold <= 1,
        "threshold",
        () ->
            "must be from %s to 1: any lower, and liars could block".formatted(usual.threshold()));
    return new Rules(
        threshold,
        millis(in, "verdict_life_seconds", DAY_SECONDS, usual.lifeMillis()),
        millis(in, "block_hold_seconds", 30 * DAY_SECONDS, usual.holdMillis()));
  }

  private static long millis(ConfigFields in, String key, long maxSeconds, long otherwiseMillis) {
    return in.has(key) ? in.whole(key, 1, maxSeconds) * 1000 : otherwiseMillis;
  }
}
