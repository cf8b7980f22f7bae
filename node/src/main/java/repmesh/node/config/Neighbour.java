package repmesh.node.config;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.ByteReader;

/**
 * A BGP speaker that the node dials.
 *
 * @param as the node's own AS number
 * @param password of the TCP MD5 signatures (RFC 2385), or null for none
 */
public record Neighbour(
    InetSocketAddress address, long as, @Nullable String password, List<Community> communities) {
  static final List<String> KEYS = List.of("address", "as", "password", "communities");

  private static final long PRIVATE_AS = 64_666;

  /** Each has a thread, and a copy of what it holds. */
  private static final int MOST = 8;

  /** So many leave most of a message to its prefixes. */
  private static final int MOST_COMMUNITIES = 64;

  public Neighbour(InetSocketAddress address, long as) {
    this(address, as, null, List.of());
  }

  static List<Neighbour> read(ConfigFields in, String table, int usualPort) {
    List<InetSocketAddress> addresses =
        in.has(table + "address")
            ? in.texts(table + "address", text -> Address.parse(text).resolve())
            : List.of(new InetSocketAddress(InetAddress.getLoopbackAddress(), usualPort));
    in.require(
        !addresses.isEmpty()
            && addresses.size() <= MOST
            && addresses.stream()
                .allMatch(it -> addresses.indexOf(it) == addresses.lastIndexOf(it)),
        table + "address",
        () -> "needs 1 to %d different addresses".formatted(MOST));
    long as = in.has(table + "as") ? in.whole(table + "as", 1, 0xffff_fffeL) : PRIVATE_AS;
    List<String> passwords =
        in.has(table + "password") ? in.texts(table + "password", Neighbour::check) : List.of("");
    in.require(
        passwords.size() == 1 || passwords.size() == addresses.size(),
        table + "password",
        () -> "must be one for all neighbours, or a list with one for each address");
    List<Community> communities =
        in.has(table + "communities")
            ? in.texts(table + "communities", Community::parse)
            : List.of();
    in.require(
        communities.size() <= MOST_COMMUNITIES,
        table + "communities",
        () -> "may have %d at most".formatted(MOST_COMMUNITIES));
    return IntStream.range(0, addresses.size())
        .mapToObj(i -> {
          String password = passwords.get(i % passwords.size());
          return new Neighbour(
              addresses.get(i), as, password.isEmpty() ? null : password, communities);
        })
        .toList();
  }

  @Override
  public String toString() {
    return address.toString();
  }

  private static String check(String password) {
    ByteReader.require(
        password.matches("[ -~]{0,80}"), "a password is at most 80 printable ASCII characters");
    return password;
  }
}
