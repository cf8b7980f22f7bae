package repmesh.lab.flows;

import java.util.Locale;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import repmesh.lab.flows.Conversation.Course;
import repmesh.sensor.read.Format;

/**
 * How a site sees its traffic. Routers export only what comes in. No sensor is told which it has.
 */
public enum Vantage {
  /** Zeek, on both directions. */
  TAP(1),
  ONE_SIDED_TAP(1),
  NETFLOW(1),
  NO_FLAGS(1),
  /** With the counts multiplied, as nfcapd leaves them. */
  SAMPLED_1000(1_000),
  SAMPLED_10000(10_000),
  /** With the counts as sampled, so that nothing shows the rate. */
  UNSCALED_1000(1_000),
  NO_FLAGS_1000(1_000);

  private static final int SYN_BYTES = 60;
  private static final int BARE_BYTES = 52;
  private static final int RESET_BYTES = 40;

  private final int rate;

  Vantage(int rate) {
    this.rate = rate;
  }

  Format format() {
    return this == TAP || this == ONE_SIDED_TAP ? Format.ZEEK : Format.NFDUMP;
  }

  String header() {
    return format() == Format.NFDUMP
        ? "ts,td,pr,sa,sp,da,dp,flg,ipkt,ibyt"
        : "#fields ts id.orig_h id.orig_p id.resp_h id.resp_p proto duration conn_state history orig_pkts orig_ip_bytes resp_pkts"
            .replace(' ', '\t');
  }

  /** Null if no packet of it was sampled. */
  @Nullable String line(Conversation talk, long endMillis, SplittableRandom random) {
    Seen seen = see(talk, random);
    if (seen.packets == 0) {
      return null;
    }
    // So many packets at random times span this much of it.
    long millis =
        rate == 1 ? talk.millis() : talk.millis() * (seen.packets - 1) / (seen.packets + 1);
    String start = FlowText.seconds(endMillis - millis);
    boolean isPing = talk.course() == Course.ANSWERED_PING;
    String protocol =
        switch (talk.course()) {
          case ANSWERED_UDP, UNANSWERED_UDP -> "udp";
          case ANSWERED_PING -> "icmp";
          default -> "tcp";
        };
    if (format() == Format.ZEEK) {
      boolean isAnswered =
          this == TAP && talk.course() != Course.DROPPED && talk.course() != Course.UNANSWERED_UDP;
      return FlowText.join(
          "\t",
          start,
          address(talk.source()),
          isPing ? 8 : talk.sourcePort(),
          address(talk.host()),
          talk.port(),
          protocol,
          FlowText.seconds(millis),
          stateAndHistory(talk.course()),
          seen.packets,
          seen.bytes,
          isAnswered ? seen.packets : 0);
    }
    int scale = this == UNSCALED_1000 ? 1 : rate;
    String flags =
        "0x" + Integer.toHexString(this == NO_FLAGS || this == NO_FLAGS_1000 ? 0 : seen.flags);
    return FlowText.join(
        ",",
        start,
        FlowText.seconds(millis),
        protocol.toUpperCase(Locale.ROOT),
        address(talk.source()),
        talk.sourcePort(),
        address(talk.host()),
        isPing ? "8.0" : String.valueOf(talk.port()),
        flags,
        seen.packets * scale,
        seen.bytes * scale);
  }

  private Seen see(Conversation talk, SplittableRandom random) {
    var seen = new Seen(rate, random);
    switch (talk.course()) {
      case SESSION -> {
        seen.add(1, SYN_BYTES, 0x02);
        seen.add(2 + Math.min(talk.packets(), 100), BARE_BYTES, 0x10);
        seen.add(talk.packets(), talk.packetBytes(), 0x18);
        seen.add(1, BARE_BYTES, 0x11);
      }
      case HUNG_UP -> {
        seen.add(1, talk.packetBytes(), 0x02);
        seen.add(1, RESET_BYTES, 0x04);
      }
      case REJECTED, DROPPED -> seen.add(talk.packets(), talk.packetBytes(), 0x02);
      case BACKSCATTER -> seen.add(talk.packets(), talk.packetBytes(), 0x12);
      case ANSWERED_UDP, UNANSWERED_UDP, ANSWERED_PING ->
          seen.add(talk.packets(), talk.packetBytes(), 0);
    }
    return seen;
  }

  private String stateAndHistory(Course course) {
    boolean seesBoth = this == TAP;
    return switch (course) {
      case SESSION -> seesBoth ? "SF\tShADadFf" : "SH\tSADF";
      case REJECTED -> seesBoth ? "REJ\tSr" : "S0\tS";
      case DROPPED -> "S0\tS";
      case HUNG_UP -> seesBoth ? "RSTO\tShR" : "RSTOS0\tSR";
      case BACKSCATTER -> seesBoth ? "RSTRH\tHr" : "OTH\tH";
      case ANSWERED_UDP -> seesBoth ? "SF\tDd" : "S0\tD";
      case UNANSWERED_UDP -> "S0\tD";
      case ANSWERED_PING -> "OTH\t-";
    };
  }

  private static String address(int bits) {
    return (bits >>> 24)
        + "."
        + (bits >> 16 & 0xff)
        + "."
        + (bits >> 8 & 0xff)
        + "."
        + (bits & 0xff);
  }

  /** The packets of one conversation that were sampled, each with the same chance. */
  private static final class Seen {
    private final int rate;
    private final SplittableRandom random;
    long packets;
    long bytes;
    int flags;

    Seen(int rate, SplittableRandom random) {
      this.rate = rate;
      this.random = random;
    }

    void add(int sent, int size, int theirFlags) {
      long count = rate == 1 ? sent : sample(sent);
      packets += count;
      bytes += count * size;
      flags |= count > 0 ? theirFlags : 0;
    }

    private int sample(int sent) {
      int count = 0;
      for (double place = gap(); place <= sent; place += gap()) {
        count++;
      }
      return count;
    }

    private double gap() {
      return Math.floor(random.nextExponential() * rate) + 1;
    }
  }
}
