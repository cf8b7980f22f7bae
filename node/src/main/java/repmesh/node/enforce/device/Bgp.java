package repmesh.node.enforce.device;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.List;
import java.util.function.Consumer;
import repmesh.core.log.entry.Prefix;

/**
 * The few messages of BGP that announcing blackholes takes: RFC 4271, with both families (4760),
 * long AS numbers (6793) and graceful restart (4724).
 */
final class Bgp {
  static final int HEADER_BYTES = 19;
  static final int OPEN = 1;
  static final int NOTIFICATION = 3;
  static final int KEEPALIVE = 4;

  /** So many of the longest prefixes fit a message's 4,096 bytes. */
  static final int PREFIXES_PER_UPDATE = 230;

  static final int LONGEST_RESTART_SECONDS = 4_095;

  static final int UPDATE = 2;
  private static final int VERSION = 4;
  private static final int STAND_IN_AS = 23_456;
  private static final int UNICAST = 1;

  private static final int CAPABILITIES = 2;
  private static final int MULTIPROTOCOL = 1;
  private static final int GRACEFUL_RESTART = 64;
  private static final int LONG_AS = 65;
  private static final int RESTARTED = 0x8000;
  private static final int FORWARDING_KEPT = 0x80;

  // Attributes: their flags, with a length of two bytes, and their type.
  private static final int ORIGIN = 0x5001;
  private static final int AS_PATH = 0x5002;
  private static final int COMMUNITIES = 0xd008;
  private static final int REACHABLE = 0x900e;
  private static final int UNREACHABLE = 0x900f;

  private static final int IGP = 0;
  private static final int AS_SEQUENCE = 2;
  private static final int BLACKHOLE = 0xffff_029a;
  private static final int NO_EXPORT = 0xffff_ff01;

  /** The addresses that routers by custom send to nowhere. The first also names this speaker. */
  private static final Prefix NOWHERE_V4 = Prefix.parse("192.0.2.1/32");

  private static final Prefix NOWHERE_V6 = Prefix.parse("100::1/128");

  private Bgp() {}

  /** Asks the peer to keep the routes for {@code restartSeconds} after the connection ends. */
  static byte[] open(long as, int holdSeconds, int restartSeconds) {
    ByteBuf offers = Unpooled.buffer();
    offers.writeByte(LONG_AS).writeByte(4).writeInt((int) as);
    for (boolean v6 : List.of(false, true)) {
      offers.writeByte(MULTIPROTOCOL).writeByte(4).writeShort(family(v6)).writeShort(UNICAST);
    }
    offers.writeByte(GRACEFUL_RESTART).writeByte(10).writeShort(RESTARTED | restartSeconds);
    for (boolean v6 : List.of(false, true)) {
      offers.writeShort(family(v6)).writeByte(UNICAST).writeByte(FORWARDING_KEPT);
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

  static byte[] announce(long as, boolean v6, List<Prefix> prefixes) {
    byte[] nextHop = Addresses.bytes(v6 ? NOWHERE_V6 : NOWHERE_V4);
    return update(out -> {
      attribute(out, ORIGIN, value -> value.writeByte(IGP));
      attribute(
          out, AS_PATH, value -> value.writeByte(AS_SEQUENCE).writeByte(1).writeInt((int) as));
      attribute(out, COMMUNITIES, value -> value.writeInt(BLACKHOLE).writeInt(NO_EXPORT));
      attribute(
          out,
          REACHABLE,
          value -> {
            value.writeShort(family(v6)).writeByte(UNICAST);
            value.writeByte(nextHop.length).writeBytes(nextHop).writeZero(1);
            write(prefixes, value);
          });
    });
  }

  static byte[] withdraw(boolean v6, List<Prefix> prefixes) {
    return update(out ->
        attribute(
            out,
            UNREACHABLE,
            value -> write(prefixes, value.writeShort(family(v6)).writeByte(UNICAST))));
  }

  /** Tells the peer to drop the routes of the last connection that this one has not announced. */
  static byte[] endOfRoutes(boolean v6) {
    return v6 ? withdraw(true, List.of()) : update(_ -> {});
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

  private static void write(List<Prefix> prefixes, ByteBuf out) {
    for (Prefix prefix : prefixes) {
      out.writeByte(prefix.length());
      out.writeBytes(Addresses.bytes(prefix), 0, Math.ceilDiv(prefix.length(), 8));
    }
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
