package repmesh.node.enforce.device;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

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
  private static final int LINK_INFO = 18;
  private static final int KIND_OF_MASTER = 4;

  private final Netlink netlink = new Netlink(NETLINK_ROUTE);

  BridgePorts() throws IOException {}

  /** Their names, in order. */
  List<String> read() throws IOException {
    netlink
        .request()
        .putInt(Netlink.HEADER_BYTES + LINK_HEADER_BYTES)
        .putChar(GET_LINK)
        .putChar(DUMP_REQUEST)
        .putLong(0)
        .put(new byte[LINK_HEADER_BYTES]);
    var ports = new ArrayList<String>();
    netlink.exchange(link -> {
      ByteBuffer attributes = link.position(LINK_HEADER_BYTES - Netlink.FAMILY_BYTES).slice();
      if (NftElements.values(attributes, LINK_INFO)
          .flatMap(info -> NftElements.values(info, KIND_OF_MASTER))
          .map(Flowtable::text)
          .anyMatch("bridge"::equals)) {
        NftElements.values(attributes, NAME).map(Flowtable::text).forEach(ports::add);
      }
    });
    return ports.stream().sorted().toList();
  }

  void close() {
    netlink.close();
  }
}
