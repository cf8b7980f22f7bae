package repmesh.cli;

import java.io.IOException;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;

/** A pcap file of TCP packets that have no payload. Nothing is sent anywhere. */
final class Capture {
  static final int FIN = 0x01;
  static final int SYN = 0x02;
  static final int RST = 0x04;
  static final int PSH = 0x08;
  static final int ACK = 0x10;

  private static final int ETHERNET = 1;
  private static final int FRAME_BYTES = 14 + 20 + 20;

  private final ByteBuffer bytes = ByteBuffer.allocate(1 << 22);
  private long nowMicros = System.currentTimeMillis() * 1000;

  Capture() {
    bytes
        .putInt(0xa1b2c3d4)
        .putShort((short) 2)
        .putShort((short) 4)
        .putLong(0)
        .putInt(0xffff)
        .putInt(ETHERNET);
  }

  /** The client sends the first packet, and then the two take turns. */
  void exchange(String client, int clientPort, String server, int port, int... flags) {
    for (int i = 0; i < flags.length; i++) {
      if (i % 2 == 0) {
        packet(client, clientPort, server, port, flags[i]);
      } else {
        packet(server, port, client, clientPort, flags[i]);
      }
    }
  }

  Path write(Path file) throws IOException {
    return Files.write(file, Arrays.copyOf(bytes.array(), bytes.position()));
  }

  private void packet(String source, int sourcePort, String destination, int port, int flags) {
    nowMicros += 500;
    bytes.putInt((int) (nowMicros / 1_000_000)).putInt((int) (nowMicros % 1_000_000));
    bytes.putInt(FRAME_BYTES).putInt(FRAME_BYTES);
    bytes.put(new byte[12]).putShort((short) 0x0800);
    // IPv4 with 40 bytes in all, a TTL of 64, and TCP.
    bytes.putInt(0x4500_0028).putInt(0).putInt(0x4006_0000);
    bytes
        .put(InetAddress.ofLiteral(source).getAddress())
        .put(InetAddress.ofLiteral(destination).getAddress());
    bytes.putShort((short) sourcePort).putShort((short) port).putLong(0);
    bytes.put((byte) 0x50).put((byte) flags).putShort((short) 1024).putInt(0);
  }
}
