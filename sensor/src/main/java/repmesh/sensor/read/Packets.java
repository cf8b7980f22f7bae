package repmesh.sensor.read;

import org.jspecify.annotations.Nullable;
import repmesh.sensor.read.Flow.Fate;

/** What TCP's flags and the ports tell of a flow. */
final class Packets {
  static final int FIN = 0x01;
  static final int SYN = 0x02;
  static final int RST = 0x04;
  static final int PSH = 0x08;
  static final int ACK = 0x10;

  private static final String LETTERS = "FSRPAUEC";
  private static final int FIRST_UNPRIVILEGED_PORT = 1024;

  private Packets() {}

  /** From letters, as in {@code ...AP.SF}, or from {@code 0x1b} or {@code 27}. */
  static int flags(String text) {
    if (text.startsWith("0x")) {
      return hexFlags(text.substring(2));
    }
    if (!text.isEmpty() && text.length() <= 5 && text.chars().allMatch(Character::isDigit)) {
      return Integer.parseInt(text) & 0xff;
    }
    int flags = 0;
    for (int i = 0; i < text.length(); i++) {
      int bit = LETTERS.indexOf(text.charAt(i));
      if (bit < 0 && text.charAt(i) != '.') {
        throw BadLine.of("the field of TCP flags", text, "like ...AP.SF, 0x1b or 27");
      }
      flags |= bit < 0 ? 0 : 1 << bit;
    }
    return flags;
  }

  static int hexFlags(String text) {
    try {
      return Integer.parseInt(text, 16);
    } catch (NumberFormatException _) {
      throw BadLine.of("a field of TCP flags", text, "hexadecimal");
    }
  }

  /** Null if the source never asked for a connection, as with the echoes of a spoofed flood. */
  static @Nullable Fate fate(int fromSource, int fromDestination) {
    if ((fromSource & SYN) == 0) {
      return (fromSource & (ACK | RST)) == ACK && (fromDestination & RST) == 0
          ? Fate.PARTIAL
          : null;
    }
    if ((fromDestination & SYN) == 0) {
      return withNoAcceptanceSeen(fromSource, fromDestination);
    }
    if ((fromDestination & (PSH | FIN)) != 0 && (fromSource & ACK) != 0) {
      return Fate.COMPLETED;
    }
    if ((fromSource & (RST | PSH)) == RST) {
      return Fate.ABORTED;
    }
    return (fromSource & ACK) == 0 ? Fate.REFUSED : Fate.CLAIMED;
  }

  /** The answers may have taken another path, and then the source's own packets show it. */
  private static @Nullable Fate withNoAcceptanceSeen(int fromSource, int fromDestination) {
    if ((fromSource & ACK) != 0 && (fromSource & (PSH | FIN)) != 0) {
      return Fate.CLAIMED;
    }
    if ((fromSource & RST) != 0 && fromDestination == 0) {
      return Fate.ABORTED;
    }
    return (fromSource & ACK) == 0 ? Fate.REFUSED : null;
  }

  /** A service's answer is no attack of its own, even when somebody forged the question. */
  static boolean isAnswer(int sourcePort, int destinationPort) {
    return sourcePort > 0
        && sourcePort < FIRST_UNPRIVILEGED_PORT
        && destinationPort >= FIRST_UNPRIVILEGED_PORT;
  }

  /**
   * ICMP's type, from the ports of a router's record. It belongs in the upper byte of the
   * destination's, but exporters use either byte of either port. A source port may also be a ping's
   * number, so elsewhere only a ping's own type counts, with all else zero.
   */
  static int icmpType(int sourcePort, int port) {
    int elsewhere = sourcePort == 0 ? port : port == 0 ? sourcePort : 0;
    int type = (elsewhere & 0xff) == 0 ? elsewhere >> 8 : elsewhere;
    return isPing(type) ? type : port >> 8;
  }

  /** Other ICMP is answers and errors, which routers send to everyone. */
  static boolean isPing(long icmpType) {
    return icmpType == 8 || icmpType == 128;
  }
}
