package repmesh.node.enforce.device;

import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import repmesh.core.log.entry.Prefix;

/** Reads the routes in a peer's updates. A bad length throws {@link IndexOutOfBoundsException}. */
final class BgpInput {
  private static final int LONG_LENGTH = 0x10;
  private static final int REACHABLE = 14;
  private static final int UNREACHABLE = 15;

  private BgpInput() {}

  static void update(ByteBuf body, Consumer<Prefix> announced, Consumer<Prefix> withdrawn) {
    prefixes(false, body.readSlice(body.readUnsignedShort()), withdrawn);
    for (ByteBuf attributes = body.readSlice(body.readUnsignedShort()); attributes.isReadable(); ) {
      boolean isLong = (attributes.readByte() & LONG_LENGTH) != 0;
      int type = attributes.readUnsignedByte();
      ByteBuf value =
          isLong ? attributes.readSlice(attributes.readUnsignedShort()) : counted(attributes);
      if (type == REACHABLE || type == UNREACHABLE) {
        boolean v6 = value.readUnsignedShort() == Bgp.family(true);
        value.skipBytes(1);
        if (type == REACHABLE) {
          int nextHopBytes = value.readUnsignedByte();
          value.skipBytes(nextHopBytes + 1);
        }
        prefixes(v6, value, type == REACHABLE ? announced : withdrawn);
      }
    }
    prefixes(false, body, announced);
  }

  private static void prefixes(boolean v6, ByteBuf in, Consumer<Prefix> out) {
    while (in.isReadable()) {
      int length = in.readUnsignedByte();
      byte[] address = new byte[v6 ? 16 : 4];
      in.readBytes(address, 0, Math.ceilDiv(length, 8));
      out.accept(Addresses.prefix(ByteBuffer.wrap(address), length));
    }
  }

  private static ByteBuf counted(ByteBuf in) {
    return in.readSlice(in.readUnsignedByte());
  }
}
