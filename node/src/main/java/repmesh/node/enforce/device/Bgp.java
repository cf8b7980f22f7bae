package repmesh.node.enforce.device;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import repmesh.core.log.entry.Prefix;
import repmesh.node.config.Community;

/**
 * The few messages of BGP that the node sends: RFC 4271, with both families (4760), long AS numbers
 * (6793), graceful restart (4724), large communities (8092) and FlowSpec (8955 and 8956).
 */
final class Bgp {
  static final int HEADER_BYTES = 19;
  static final int OPEN = 1;
  static final int NOTIFICATION = 3;
  static final int KEEPALIVE = 4;

  static final int LONGEST_BYTES = 4_096;
  static final int LONGEST_RESTART_SECONDS = 4_095;

  static final int UPDATE = 2;
  private static final int VERSION = 4;
  private static final int STAND_IN_AS = 23_456;

  static final int CAPABILITIES = 2;
  static final int MULTIPROTOCOL = 1;
  private static final int GRACEFUL_RESTART = 64;
  static final int LONG_AS = 65;
  private static final int RESTARTED = 0x8000;
  private static final int FORWARDING_KEPT = 0x80;

  // Attributes: their flags, with a length of two bytes, and their type.
  private static final int ORIGIN = 0x5001;
  private static final int AS_PATH = 0x5002;
  private static final int COMMUNITIES = 0xd008;
  private static final int REACHABLE = 0x900e;
  private static final int UNREACHABLE = 0x900f;
  private static final int EXTENDED_COMMUNITIES = 0xd010;
  private static final int LARGE_COMMUNITIES = 0xd020;

  private static final int IGP = 0;
  private static final int AS_SEQUENCE = 2;
  private static final int BLACKHOLE = 0xffff_029a;
  private static final int NO_EXPORT = 0xffff_ff01;
  private static final int TRAFFIC_RATE = 0x8006;
  private static final int SOURCE_PREFIX = 2;

  /** The addresses that routers by custom send to nowhere. The first also names this speaker. */
  private static final Prefix NOWHERE_V4 = Prefix.parse("192.0.2.1/32");

  private static final Prefix NOWHERE_V6 = Prefix.parse("100::1/128");

  /** What a session carries, with its subsequent address family. */
  enum Kind {
    BLACKHOLE(1, "unicast routes"),
    FLOWSPEC(133, "FlowSpec rules");

    private final int number;
    private final String words;

    Kind(int number, String words) {
      this.number = number;
      this.words = words;
    }

    int number() {
      return number;
    }

    String words() {
      return words;
    }
  }

  /** {@code bytesPerSecond}: what a FlowSpec rule lets pass. None is to discard. */
  record Attributes(List<Community> communities, int bytesPerSecond) {
    static final Attributes PLAIN = new Attributes(List.of(), 0);
  }

  private Bgp() {}

  /** Asks the peer to keep the routes for {@code restartSeconds} after the connection ends. */
  static byte[] open(Kind kind, long as, int holdSeconds, int restartSeconds) {
    ByteBuf offers = Unpooled.buffer();
    offers.writeByte(LONG_AS).writeByte(4).writeInt((int) as);
    for (boolean v6 : List.of(false, true)) {
      offers.writeByte(MULTIPROTOCOL).writeByte(4).writeShort(family(v6)).writeShort(kind.number);
    }
    offers.writeByte(GRACEFUL_RESTART).writeByte(10).writeShort(RESTARTED | restartSeconds);
    for (boolean v6 : List.of(false, true)) {
      offers.writeShort(family(v6)).writeByte(kind.number).writeByte(FORWARDING_KEPT);
    }
    return message(
        OPEN,
        out -> {
          out.writeByte(VERSION).writeShort(as > 0xffff ? STAND_IN_AS : (int) as);
          out.writeShort(holdSeconds).writeBytes(Addresses.bytes(NOWHERE_V4));
          out.writeByte(2 + offers.readableBytes());
          out.writeByte(CAPABILITIES).writeByte(offers.readableBytes()).writeBytes(offers);
        });
  }

  static byte[] keepAlive() {
    return message(KEEPALIVE, _ -> {});
  }

  /** Of some prefixes of one family. */
  static List<byte[]> announce(Kind kind, long as, Attributes attributes, List<Prefix> prefixes) {
    boolean v6 = prefixes.getFirst().v6();
    return split(kind, prefixes, routes -> announce(kind, as, attributes, v6, routes));
  }

  /** The same. */
  static List<byte[]> withdraw(Kind kind, List<Prefix> prefixes) {
    return split(kind, prefixes, routes -> withdraw(kind, prefixes.getFirst().v6(), routes));
  }

  /** Tells the peer to drop the routes of the last connection that this one has not announced. */
  static byte[] endOfRoutes(Kind kind, boolean v6) {
    return v6 || kind == Kind.FLOWSPEC ? withdraw(kind, v6, Unpooled.buffer(0)) : update(_ -> {});
  }

  private static byte[] announce(
      Kind kind, long as, Attributes attributes, boolean v6, ByteBuf routes) {
    boolean isBlackhole = kind == Kind.BLACKHOLE;
    byte[] nextHop = isBlackhole ? Addresses.bytes(v6 ? NOWHERE_V6 : NOWHERE_V4) : new byte[0];
    ByteBuf standard = Unpooled.buffer();
    ByteBuf large = Unpooled.buffer();
    (isBlackhole ? List.of(BLACKHOLE, NO_EXPORT) : List.of(NO_EXPORT)).forEach(standard::writeInt);
    for (Community community : attributes.communities) {
      for (long number : community.numbers()) {
        var _ =
            community.isLarge() ? large.writeInt((int) number) : standard.writeShort((int) number);
      }
    }
    return update(out -> {
      attribute(out, ORIGIN, value -> value.writeByte(IGP));
      attribute(
          out, AS_PATH, value -> value.writeByte(AS_SEQUENCE).writeByte(1).writeInt((int) as));
      attribute(out, COMMUNITIES, value -> value.writeBytes(standard));
      attribute(
          out,
          REACHABLE,
          value -> {
            value.writeShort(family(v6)).writeByte(kind.number);
            value.writeByte(nextHop.length).writeBytes(nextHop).writeZero(1).writeBytes(routes);
          });
      if (!isBlackhole) {
        attribute(
            out,
            EXTENDED_COMMUNITIES,
            value ->
                value.writeShort(TRAFFIC_RATE).writeShort(0).writeFloat(attributes.bytesPerSecond));
      }
      if (large.isReadable()) {
        attribute(out, LARGE_COMMUNITIES, value -> value.writeBytes(large));
      }
    });
  }

  private static byte[] withdraw(Kind kind, boolean v6, ByteBuf routes) {
    return update(out ->
        attribute(
            out,
            UNREACHABLE,
            value -> value.writeShort(family(v6)).writeByte(kind.number).writeBytes(routes)));
  }

  /** Into messages that are as full as they may be. */
  private static List<byte[]> split(
      Kind kind, List<Prefix> prefixes, Function<ByteBuf, byte[]> update) {
    ByteBuf routes = Unpooled.buffer();
    int room = LONGEST_BYTES - update.apply(routes).length;
    var messages = new ArrayList<byte[]>();
    for (Prefix prefix : prefixes) {
      int before = routes.readableBytes();
      write(kind, prefix, routes);
      if (routes.readableBytes() > room) {
        messages.add(update.apply(routes.readSlice(before)));
        routes.discardReadBytes();
      }
    }
    messages.add(update.apply(routes));
    return messages;
  }

  private static byte[] update(Consumer<ByteBuf> attributes) {
    return message(UPDATE, out -> counted(out.writeShort(0), attributes));
  }

  private static void attribute(ByteBuf out, int flagsAndType, Consumer<ByteBuf> value) {
    counted(out.writeShort(flagsAndType), value);
  }

  private static void counted(ByteBuf out, Consumer<ByteBuf> content) {
    int start = out.writeShort(0).writerIndex();
    content.accept(out);
    out.setShort(start - 2, out.writerIndex() - start);
  }

  /** A FlowSpec rule has its length and one component, which in IPv6 has an offset. */
  private static void write(Kind kind, Prefix prefix, ByteBuf out) {
    int addressBytes = Math.ceilDiv(prefix.length(), 8);
    int offsetBytes = kind == Kind.FLOWSPEC && prefix.v6() ? 1 : 0;
    if (kind == Kind.FLOWSPEC) {
      out.writeByte(2 + offsetBytes + addressBytes).writeByte(SOURCE_PREFIX);
    }
    out.writeByte(prefix.length()).writeZero(offsetBytes);
    out.writeBytes(Addresses.bytes(prefix), 0, addressBytes);
  }

  private static byte[] message(int type, Consumer<ByteBuf> body) {
    ByteBuf out = Unpooled.buffer().writeLong(-1).writeLong(-1).writeShort(0).writeByte(type);
    body.accept(out);
    return ByteBufUtil.getBytes(out.setShort(16, out.readableBytes()));
  }

  static int family(boolean v6) {
    return v6 ? 2 : 1;
  }
}
