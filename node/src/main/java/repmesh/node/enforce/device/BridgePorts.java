package repmesh.node.enforce.device;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The devices that belong to a bridge, whose packets may cross it and never reach prerouting. It
 * asks over netlink, since /sys may be that of another network namespace.
 */
final class BridgePorts {
  // From linux/rtnetlink.h and linux/if_link.h.
  private static final int NETLINK_ROUTE = 0;
  private static final char GET_LINK = 18;
  private static final char DUMP_REQUEST = 0x301;
  private static final int LINK_HEADER_BYTES = 16;
  private static final int NAME = 3;
  private static final int LOWER_LINK = 5;
  private static final int LINK_INFO = 18;
  private static final int LOWER_NAMESPACE = 37;
  private static final int KIND = 1;
  private static final int KIND_OF_MASTER = 4;

  /**
   * The names, in order.
   *
   * @param behind the bridges and their VLANs, which get only what has come through a port
   */
  record Names(List<String> ports, List<String> behind) {
    static final Names NONE = new Names(List.of(), List.of());
  }

  private record Link(int index, String name, String kind, String kindOfMaster, int lowerIndex) {}

  private final Netlink netlink = new Netlink(NETLINK_ROUTE);

  BridgePorts() throws IOException {}

  Names read() throws IOException {
    netlink
        .request()
        .putInt(Netlink.HEADER_BYTES + LINK_HEADER_BYTES)
        .putChar(GET_LINK)
        .putChar(DUMP_REQUEST)
        .putLong(0)
        .put(new byte[LINK_HEADER_BYTES]);
    var links = new ArrayList<Link>();
    netlink.exchange(link -> links.add(linkOf(link)));
    links.sort(Comparator.comparing(Link::name));
    List<Integer> bridges =
        links.stream().filter(it -> it.kind.equals("bridge")).map(Link::index).toList();
    return new Names(
        links.stream().filter(it -> it.kindOfMaster.equals("bridge")).map(Link::name).toList(),
        links.stream()
            .filter(
                it -> bridges.contains(it.kind.matches("vlan|macvlan") ? it.lowerIndex : it.index))
            .map(Link::name)
            .toList());
  }

  private static Link linkOf(ByteBuffer link) {
    int index = link.order(ByteOrder.nativeOrder()).getInt(0);
    ByteBuffer attributes = link.position(LINK_HEADER_BYTES - Netlink.FAMILY_BYTES).slice();
    boolean isLowerHere = NftElements.values(attributes, LOWER_NAMESPACE).findAny().isEmpty();
    return new Link(
        index,
        text(NftElements.values(attributes, NAME)),
        info(attributes, KIND),
        info(attributes, KIND_OF_MASTER),
        NftElements.values(attributes, LOWER_LINK)
            .mapToInt(it -> isLowerHere ? it.order(ByteOrder.nativeOrder()).getInt() : 0)
            .sum());
  }

  private static String info(ByteBuffer attributes, int type) {
    return text(
        NftElements.values(attributes, LINK_INFO).flatMap(it -> NftElements.values(it, type)));
  }

  private static String text(Stream<ByteBuffer> value) {
    return value.map(Flowtable::text).collect(Collectors.joining());
  }

  void close() {
    netlink.close();
  }
}
