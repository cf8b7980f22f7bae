package repmesh.node.enforce.device;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * A socket to the kernel's netfilter or routing, which Java has no class for. The kernel does the
 * work within the call that sends, so whatever it has to say is there at once.
 */
@SuppressWarnings("restricted")
final class Netlink {
  /** Below the smallest send buffer that a system has by default. */
  static final int BUFFER_BYTES = 192 << 10;

  static final int HEADER_BYTES = 16;
  static final int PORT_OFFSET = 12;
  static final int FAMILY_BYTES = 4;

  private static final int AF_NETLINK = 16;
  private static final int SOCK_RAW_CLOEXEC = 3 | 0x80000;
  private static final int NETLINK_NETFILTER = 12;
  private static final int MSG_DONTWAIT = 0x40;
  private static final int NLMSG_ERROR = 2;
  private static final int NLMSG_DONE = 3;
  private static final int EPERM = 1;
  private static final int ENOENT = 2;
  private static final int EAGAIN = 11;
  private static final int ENOBUFS = 105;
  private static final int SOL_SOCKET = 1;
  private static final int SO_ATTACH_FILTER = 26;
  private static final int ADDRESS_BYTES = 12;

  /** A listener reads no more than this at a time, however busy others are. */
  private static final int MOST_DATAGRAMS = 1_000;

  private static final FunctionDescriptor TRANSFER =
      FunctionDescriptor.of(JAVA_LONG, JAVA_INT, ADDRESS, JAVA_LONG, JAVA_INT);
  private static final MethodHandle SOCKET =
      function("socket", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT));
  private static final MethodHandle SEND = function("send", TRANSFER);
  private static final MethodHandle RECEIVE = function("recv", TRANSFER);
  private static final MethodHandle BIND =
      function("bind", FunctionDescriptor.of(JAVA_INT, JAVA_INT, ADDRESS, JAVA_INT));
  private static final MethodHandle SET_OPTION =
      function(
          "setsockopt",
          FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT, ADDRESS, JAVA_INT));
  private static final MethodHandle CLOSE =
      function("close", FunctionDescriptor.of(JAVA_INT, JAVA_INT));
  private static final long ERRNO_OFFSET =
      Linker.Option.captureStateLayout().byteOffset(MemoryLayout.PathElement.groupElement("errno"));

  private final Arena arena = Arena.ofAuto();
  private final MemorySegment callState = arena.allocate(Linker.Option.captureStateLayout());
  private final MemorySegment memory = arena.allocate(BUFFER_BYTES, Long.BYTES);
  private final ByteBuffer buffer = memory.asByteBuffer().order(ByteOrder.nativeOrder());
  private final int socket;
  private int port;

  /** Sees a message of a group, for that moment only. */
  interface Listener {
    void heard(int type, byte family, ByteBuffer attributes);
  }

  Netlink() throws IOException {
    this(NETLINK_NETFILTER);
  }

  Netlink(int protocol) throws IOException {
    socket = (int) call(SOCKET, AF_NETLINK, SOCK_RAW_CLOEXEC, protocol);
    if (socket < 0) {
      throw new IOException("cannot open a netlink socket; may the service use AF_NETLINK?");
    }
  }

  /** An empty buffer for the next request. */
  ByteBuffer request() {
    return buffer.clear();
  }

  /** Sends the request. After a refusal, close. */
  void exchange() throws IOException {
    exchange(_ -> {});
  }

  /** The same, and shows the attributes of each object in the answer, for that moment only. */
  void exchange(Consumer<ByteBuffer> objects) throws IOException {
    if (call(SEND, socket, memory, (long) buffer.position(), 0) < 0) {
      throw refusal(errno());
    }
    while (true) {
      long length = call(RECEIVE, socket, memory, (long) BUFFER_BYTES, MSG_DONTWAIT);
      if (length < 0) {
        if (errno() != EAGAIN) {
          throw refusal(errno());
        }
        return;
      }
      for (int at = 0; at < length; at += (buffer.getInt(at) + 3) & ~3) {
        int type = buffer.getChar(at + 4);
        port = buffer.getInt(at + PORT_OFFSET);
        if (type == NLMSG_ERROR) {
          throw refusal(-buffer.getInt(at + HEADER_BYTES));
        }
        if (type != NLMSG_DONE) {
          int skipped = HEADER_BYTES + FAMILY_BYTES;
          objects.accept(buffer.slice(at + skipped, buffer.getInt(at) - skipped));
        }
      }
    }
  }

  /** By which the kernel names this socket. Known once it has answered. */
  int port() {
    return port;
  }

  /** From now on it gets those datagrams of the group that a classic BPF program accepts. */
  void join(int group, byte[] program) throws IOException {
    MemorySegment steps = arena.allocate(program.length, Long.BYTES);
    steps.asByteBuffer().put(program);
    MemorySegment filter = arena.allocate(ADDRESS, 2);
    filter.set(JAVA_SHORT, 0, (short) (program.length / Long.BYTES));
    filter.setAtIndex(ADDRESS, 1, steps);
    request().putChar((char) AF_NETLINK).putChar((char) 0).putInt(0).putInt(1 << (group - 1));
    if (call(SET_OPTION, socket, SOL_SOCKET, SO_ATTACH_FILTER, filter, (int) filter.byteSize()) < 0
        || call(BIND, socket, memory, ADDRESS_BYTES) < 0) {
      throw refusal(errno());
    }
  }

  /** Shows what has come. False if some found the socket's buffer full, and is lost. */
  boolean listen(Listener listener) throws IOException {
    boolean isWhole = true;
    for (int i = 0; i < MOST_DATAGRAMS; i++) {
      long length = call(RECEIVE, socket, memory, (long) BUFFER_BYTES, MSG_DONTWAIT);
      if (length < 0 && errno() == EAGAIN) {
        break;
      }
      if (length < 0 && errno() != ENOBUFS) {
        throw refusal(errno());
      }
      isWhole &= length >= 0;
      for (int at = 0; at < length; at += (buffer.getInt(at) + 3) & ~3) {
        int skipped = HEADER_BYTES + FAMILY_BYTES;
        listener.heard(
            buffer.getChar(at + 4),
            buffer.get(at + HEADER_BYTES),
            buffer.slice(at + skipped, buffer.getInt(at) - skipped));
      }
    }
    return isWhole;
  }

  void close() {
    call(CLOSE, socket);
  }

  private int errno() {
    return callState.get(JAVA_INT, ERRNO_OFFSET);
  }

  private long call(MethodHandle function, Object... arguments) {
    try {
      var all = Stream.concat(Stream.of(callState), Arrays.stream(arguments)).toList();
      return ((Number) function.invokeWithArguments(all)).longValue();
    } catch (Throwable e) {
      throw new IllegalStateException("a C function throws nothing", e);
    }
  }

  private static IOException refusal(int errno) {
    return new IOException(
        switch (errno) {
          case EPERM -> "the kernel refused; the node needs CAP_NET_ADMIN";
          case ENOENT -> "something else has removed from the node's table";
          default -> "the kernel refused with errno " + errno;
        });
  }

  private static MethodHandle function(String name, FunctionDescriptor shape) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow(name), shape, Linker.Option.captureCallState("errno"));
  }
}
