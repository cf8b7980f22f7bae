package repmesh.node.enforce.device;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * Hears from the kernel when anyone else adds or deletes an element in one table. Reading the sets
 * back would take far too long.
 *
 * <p>A socket's filter sees only the first message of a datagram, and a transaction may begin in
 * another table. So one socket takes all that others do. A busy neighbour can flood that one, so a
 * second takes only what begins in this table.
 */
final class NftEvents {
  private static final int GROUP = 7;
  private static final int DESTROY_ELEMENTS = NftElements.SUBSYSTEM << 8 | 30;
  private static final Set<Integer> EDITS =
      Set.of(NftElements.NEW_ELEMENTS, NftElements.DELETE_ELEMENTS, DESTROY_ELEMENTS);

  /** The table's name is the value of a message's first attribute. */
  private static final int NAME_OFFSET = Netlink.HEADER_BYTES + Netlink.FAMILY_BYTES + 4;

  private static final int MOST_COMPARED_BYTES = 64;

  // Of linux/bpf_common.h.
  private static final int LOAD_WORD = 0x20;
  private static final int LOAD_BYTE = 0x30;
  private static final int JUMP_IF_EQUAL = 0x15;
  private static final int RETURN = 0x06;

  private final byte[] name;
  private final List<Netlink> sockets = new ArrayList<>();
  private boolean wasEdited;
  private boolean hasLostSome;

  NftEvents(String table, int ownPort) throws IOException {
    name = (table + "\0").getBytes(US_ASCII);
    try {
      for (int compared : List.of(0, Math.min(name.length, MOST_COMPARED_BYTES))) {
        sockets.add(new Netlink());
        sockets.getLast().join(GROUP, filter(ownPort, compared));
      }
    } catch (IOException e) {
      close();
      throw e;
    }
  }

  boolean wasEdited() throws IOException {
    for (Netlink socket : sockets) {
      hasLostSome |= !socket.listen(this::heard);
    }
    return wasEdited;
  }

  /** The node's own nft tells of every rule, which can be more than a socket holds. */
  void passOverOwn() throws IOException {
    for (Netlink socket : sockets) {
      var _ = socket.listen(this::heard);
    }
  }

  boolean hasLostSome() {
    return hasLostSome;
  }

  void close() {
    sockets.forEach(Netlink::close);
  }

  private void heard(int type, byte family, ByteBuffer attributes) {
    wasEdited |=
        EDITS.contains(type)
            && family == NftElements.INET
            && NftElements.values(attributes, NftElements.TABLE)
                .anyMatch(ByteBuffer.wrap(name)::equals);
  }

  /** Accepts what is not from that port, and names a table that begins like this one. */
  private byte[] filter(int ownPort, int comparedBytes) {
    var program = ByteBuffer.allocate(8 * (4 + 3 * comparedBytes)).order(ByteOrder.nativeOrder());
    // A filter loads words in network order, and the header is in the machine's.
    int port =
        ByteBuffer.allocate(4)
            .order(ByteOrder.nativeOrder())
            .putInt(ownPort)
            .order(ByteOrder.BIG_ENDIAN)
            .getInt(0);
    step(program, LOAD_WORD, 0, 0, Netlink.PORT_OFFSET);
    step(program, JUMP_IF_EQUAL, 0, 1, port);
    step(program, RETURN, 0, 0, 0);
    for (int i = 0; i < comparedBytes; i++) {
      step(program, LOAD_BYTE, 0, 0, NAME_OFFSET + i);
      step(program, JUMP_IF_EQUAL, 1, 0, name[i]);
      step(program, RETURN, 0, 0, 0);
    }
    step(program, RETURN, 0, 0, Integer.MAX_VALUE);
    return program.array();
  }

  private static void step(ByteBuffer program, int code, int skipIfSo, int skipIfNot, int value) {
    program.putChar((char) code).put((byte) skipIfSo).put((byte) skipIfNot).putInt(value);
  }
}
