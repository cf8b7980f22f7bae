package repmesh.lab.flows;

import static repmesh.lab.flows.Conversation.Course.ANSWERED_PING;
import static repmesh.lab.flows.Conversation.Course.ANSWERED_UDP;
import static repmesh.lab.flows.Conversation.Course.BACKSCATTER;
import static repmesh.lab.flows.Conversation.Course.DROPPED;
import static repmesh.lab.flows.Conversation.Course.HUNG_UP;
import static repmesh.lab.flows.Conversation.Course.REJECTED;
import static repmesh.lab.flows.Conversation.Course.SESSION;
import static repmesh.lab.flows.Conversation.Course.UNANSWERED_UDP;

import java.util.SplittableRandom;
import repmesh.lab.flows.Conversation.Course;

/**
 * What a /24 does for some minutes of a carrier's day, which is also its label. Each has the number
 * of such prefixes in a day, and the least and most conversations that one has at a site.
 */
public enum Behaviour {
  HOST_SCAN(true, 40, 100, 500_000),
  PORT_SCAN(true, 30, 100, 65_000),
  UDP_SCAN(true, 30, 100, 200_000),
  GUESSING(true, 30, 20, 5_000),
  SYN_FLOOD(true, 20, 10_000, 300_000),
  UDP_FLOOD(true, 30, 100, 10_000),

  BROWSING(false, 5_000, 3, 1_000),
  /** Thousands of users: HTTPS, QUIC, dead links, and peers that have left. */
  CARRIER_NAT(false, 20, 5_000, 500_000),
  /** A busy proxy in front of one server. */
  CDN(false, 10, 5_000, 300_000),
  /** Users of 15 servers that all go down halfway. */
  OUTAGE(false, 10, 1_000, 100_000),
  RESOLVER(false, 10, 1_000, 200_000),
  /** Pings, half-open checks, SSH banners and traceroutes, of 200 hosts of which some are down. */
  MONITOR(false, 20, 200, 30_000),
  PEER_TO_PEER(false, 50, 50, 2_000),
  /** Uploads, video and tunnels, of up to 80,000 packets a second. */
  STREAM(false, 50, 4, 8),
  /** Servers that answer forged questions. */
  REFLECTOR(false, 30, 100, 3_000),
  /** A server that answers SYNs forged in the carrier's name. */
  FLOOD_VICTIM(false, 10, 1_000, 100_000),
  /** Short SSH sessions with one server, and so at one site. */
  GIT_CLIENT(false, 10, 5, 100);

  /** A /12. */
  static final int HOME = 5 << 24;

  private static final int HOME_HOSTS = 1 << 20;
  private static final int WEB_SERVERS = 5_000;
  private static final int RECORD_MILLIS = 30_000;

  private final boolean isAttack;
  private final int perDay;
  private final int least;
  private final int most;

  Behaviour(boolean isAttack, int perDay, int least, int most) {
    this.isAttack = isAttack;
    this.perDay = perDay;
    this.least = least;
    this.most = most;
  }

  public boolean isAttack() {
    return isAttack;
  }

  int perDay() {
    return perDay;
  }

  /** Sizes are spread evenly over their orders of magnitude. */
  int size(double quantile) {
    return (int) (least * Math.pow((double) most / least, quantile));
  }

  /** The prefix's conversation of that number, out of {@code size}. */
  Conversation act(int network, int number, int size, SplittableRandom random) {
    int variant = network >>> 8;
    var one = new Client(network + 7, random);
    var any = new Client(network + random.nextInt(256), random);
    int anyHost = random.nextInt(HOME_HOSTS);
    int ownServer = variant % WEB_SERVERS;
    return switch (this) {
      case HOST_SCAN ->
          one.probe(anyHost, pick(variant, 22, 23, 80, 443, 445, 8_080, 37_215), variant);
      case PORT_SCAN -> one.probe(ownServer, 1 + number, variant);
      case UDP_SCAN ->
          one.sends(
              UNANSWERED_UDP, anyHost, pick(variant, 53, 123, 161, 1_900, 5_060, 11_211), 1, 80, 0);
      case GUESSING ->
          one.sends(
              SESSION, ownServer, pick(variant, 22, 3_389), random.nextInt(6, 16), 210, 3_000);
      case SYN_FLOOD -> any.sends(DROPPED, ownServer, 443, 1, pick(variant, 40, 60), 0);
      case UDP_FLOOD ->
          any.sends(
              UNANSWERED_UDP,
              ownServer,
              pick(variant, 53, 80, 443, 27_015, random.nextInt(1, 65_536)),
              random.nextInt(30_000, 90_000),
              pick(variant, 64, 1_400),
              RECORD_MILLIS);
      case BROWSING -> any.browse();
      case CARRIER_NAT -> random.nextInt(50) == 0 ? any.seekPeer() : any.browse();
      case CDN -> any.sends(SESSION, ownServer, 443, random.nextInt(1, 8), 300, 80);
      case OUTAGE ->
          number < size / 2
              ? any.fetch(random.nextInt(15))
              : any.sends(DROPPED, random.nextInt(15), 443, 5, 60, 15_000);
      case RESOLVER ->
          any.sends(
              anyHost % 300 < 15 ? UNANSWERED_UDP : ANSWERED_UDP, anyHost % 300, 53, 1, 75, 0);
      case MONITOR -> one.check(10_000 + number % 200, number % 200 < 12, variant);
      case PEER_TO_PEER -> one.seekPeer();
      case STREAM ->
          one.sends(
              variant % 3 == 0 ? SESSION : variant % 3 == 1 ? ANSWERED_UDP : UNANSWERED_UDP,
              ownServer,
              pick(variant, 443, 4_500, 5_004, 51_820),
              random.nextInt(30_000, 2_400_000),
              1_350,
              RECORD_MILLIS);
      case REFLECTOR ->
          new Conversation(
              UNANSWERED_UDP,
              any.address,
              pick(variant, 53, 123, 1_900, 11_211),
              HOME + ownServer,
              pick(variant, 80, 443, 40_000),
              random.nextInt(30_000, 90_000),
              900,
              RECORD_MILLIS);
      case FLOOD_VICTIM ->
          new Conversation(
              BACKSCATTER,
              one.address,
              pick(variant, 80, 443, 25_565),
              HOME + anyHost,
              random.nextInt(1_024, 65_536),
              1,
              44,
              0);
      case GIT_CLIENT -> one.sends(SESSION, ownServer, 22, 18, 250, 900);
    };
  }

  private static int pick(int variant, int... choices) {
    return choices[variant % choices.length];
  }

  private record Client(int address, SplittableRandom random) {
    Conversation sends(Course course, int host, int port, int packets, int size, int millis) {
      return new Conversation(
          course,
          address,
          random.nextInt(32_768, 61_000),
          HOME + host,
          port,
          packets,
          size,
          millis);
    }

    Conversation probe(int host, int port, int variant) {
      int luck = random.nextInt(100);
      return sends(
          luck < 2 ? HUNG_UP : luck < 20 ? REJECTED : DROPPED,
          host,
          port,
          1,
          pick(variant, 40, 44, 60),
          0);
    }

    /** A few servers get most of the visits. */
    Conversation browse() {
      int server = (int) Math.pow(WEB_SERVERS, random.nextDouble());
      int luck = random.nextInt(100);
      if (luck < 2) {
        return sends(DROPPED, WEB_SERVERS + random.nextInt(500), 443, 3, 60, 3_000);
      }
      if (luck < 5) {
        return sends(UNANSWERED_UDP, server, 443, 3, 1_280, 900);
      }
      return luck < 25
          ? sends(ANSWERED_UDP, server, 443, random.nextInt(8, 80), 200, 2_000)
          : fetch(server);
    }

    Conversation fetch(int server) {
      return sends(
          SESSION,
          server,
          443,
          (int) (3 * Math.pow(30, random.nextDouble())),
          random.nextInt(90, 400),
          random.nextInt(50, 20_000));
    }

    Conversation seekPeer() {
      int host = random.nextInt(HOME_HOSTS);
      int port = random.nextInt(4) == 0 ? 6_881 : random.nextInt(1_024, 65_536);
      return random.nextInt(4) == 0
          ? sends(SESSION, host, port, 200, 700, 20_000)
          : sends(DROPPED, host, port, 3, 60, 3_000);
    }

    Conversation check(int host, boolean isDown, int variant) {
      return switch (variant % 4) {
        case 0 -> sends(ANSWERED_PING, host, 0, 1, 84, 0);
        case 1 -> sends(isDown ? DROPPED : HUNG_UP, host, 443, 1, 60, 20);
        case 2 ->
            isDown ? sends(DROPPED, host, 22, 3, 60, 3_000) : sends(SESSION, host, 22, 1, 74, 50);
        default -> sends(UNANSWERED_UDP, host, 33_434 + random.nextInt(90), 1, 60, 0);
      };
    }
  }
}
