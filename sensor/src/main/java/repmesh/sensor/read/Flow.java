package repmesh.sensor.read;

import java.util.function.Consumer;
import repmesh.core.log.entry.Prefix;

/**
 * What {@code source} sent in one connection, or in one try at a connection.
 *
 * @param atMillis when it ended, or when it was logged if that can be too much later to be news
 * @param port the destination's, or 0
 * @param packets what the source sent, as are {@code bytes}, which include IP's headers. Both are
 *     estimates if packets were sampled
 * @param sampling one packet in so many was seen
 * @param isEmpty whether the record shows that the source sent no payload. Bytes alone do not,
 *     since they may count a link's headers
 * @param mayBeInduced whether a stranger could have caused it with no call by the source: it may be
 *     an answer, or was unpacked from a tunnel
 * @param lateMillis how long before {@code atMillis} it ended
 */
public record Flow(
    long atMillis,
    Prefix source,
    Prefix destination,
    int port,
    Fate fate,
    long packets,
    long bytes,
    long durationMillis,
    int sampling,
    boolean isEmpty,
    boolean mayBeInduced,
    long lateMillis)
    implements Sighting {
  /** An IDS or a collector may keep one record for as long as a stream lasts. */
  static final long LONGEST_LOGGED_MILLIS = Integer.MAX_VALUE;

  private static final int LEAST_STREAM_PACKETS = 20;

  /** The Internet's largest packet, with a tunnel's headers. */
  private static final int MOST_PACKET_BYTES = 1_600;

  private static final long WRAP_BYTES = 1L << Integer.SIZE;

  /** How far it got. Only {@link #COMPLETED} shows that the source is who it says. */
  public enum Fate {
    /** The source never got past its SYN. If sampled, it is only that no more was seen. */
    REFUSED,
    /** Accepted, and then reset by the source with nothing sent. */
    ABORTED,
    /** The source went on as if connected, but nothing shows that the other side did. */
    CLAIMED,
    /** The other side sent data or closed in good order, which it does only after a handshake. */
    COMPLETED,
    /** Some packets of a TCP connection, of which the start or the rest is not in the record. */
    PARTIAL,
    /** TCP from what its ports say is the server. */
    REPLY,
    /** Datagrams that were answered. */
    ANSWERED,
    /** A few datagrams with no answer, in a log that would have shown one. */
    UNANSWERED,
    /**
     * Datagrams, or bare TCP with no flags, of which it is not known whether they were answered, or
     * meant to be.
     */
    ONE_WAY;

    /** Whether it seems to have been a conversation. */
    public boolean gotThrough() {
      return isSession() || this == PARTIAL || this == REPLY || this == ANSWERED;
    }

    boolean isFailure() {
      return this == REFUSED || this == ABORTED;
    }

    /** Whether the record holds a connection from its start, with more than a handshake. */
    public boolean isSession() {
      return this == CLAIMED || this == COMPLETED;
    }
  }

  /** A flow of which every packet was seen. */
  public Flow(
      long atMillis,
      Prefix source,
      Prefix destination,
      int port,
      Fate fate,
      long packets,
      long bytes,
      long durationMillis) {
    this(atMillis, source, destination, port, fate, packets, bytes, durationMillis, 1);
  }

  public Flow(
      long atMillis,
      Prefix source,
      Prefix destination,
      int port,
      Fate fate,
      long packets,
      long bytes,
      long durationMillis,
      int sampling) {
    this(
        atMillis,
        source,
        destination,
        port,
        fate,
        packets,
        bytes,
        durationMillis,
        sampling,
        false,
        false,
        0);
  }

  @Override
  public long endedMillis() {
    return atMillis - lateMillis;
  }

  public boolean isSampled() {
    return sampling > 1;
  }

  /** Whether its record does not say when it was. */
  public boolean isUntimed() {
    return durationMillis == LONGEST_LOGGED_MILLIS;
  }

  /** The packets that were really seen. */
  public long samples() {
    return Math.max(1, packets / sampling);
  }

  /** A failed connection, and no sample or flood. */
  boolean isOneTry() {
    return fate.isFailure() && !isSampled() && packets < RouterFlows.LEAST_FLOOD_PACKETS;
  }

  /**
   * Some exporters and collectors give a flow the same start and end. Small ones still add up to
   * the right rate.
   */
  boolean isTooLargeForAnInstant() {
    return durationMillis == 0
        && fate == Fate.ONE_WAY
        && packets >= RouterFlows.LEAST_FLOOD_PACKETS;
  }

  Flow withFate(Fate other) {
    return new Flow(
        atMillis,
        source,
        destination,
        port,
        other,
        packets,
        bytes,
        durationMillis,
        sampling,
        isEmpty,
        mayBeInduced,
        lateMillis);
  }

  Flow endedAt(long millis) {
    return new Flow(
        atMillis,
        source,
        destination,
        port,
        fate,
        packets,
        bytes,
        durationMillis,
        sampling,
        isEmpty,
        mayBeInduced,
        Math.max(0, atMillis - millis));
  }

  Flow induced() {
    return new Flow(
        atMillis,
        source,
        destination,
        port,
        fate,
        packets,
        bytes,
        durationMillis,
        sampling,
        isEmpty,
        true,
        lateMillis);
  }

  /** Takes whether the source's flags or history show any payload. */
  Flow withPayload(boolean hasPayload) {
    return hasPayload || !fate.isSession()
        ? this
        : new Flow(
            atMillis,
            source,
            destination,
            port,
            fate,
            packets,
            bytes,
            durationMillis,
            sampling,
            true,
            mayBeInduced,
            lateMillis);
  }

  /**
   * For bytes that were counted in 32 bits, and then multiplied by that rate. Large packets accuse
   * less, so this is the largest count that may have wrapped to it. One that the packets divide is
   * of equal packets, and has not.
   */
  Flow unwrapped(int rate, Consumer<String> caveats) {
    long counted = bytes / rate;
    long wraps = (packets / rate * MOST_PACKET_BYTES - counted) / WRAP_BYTES;
    if (fate != Fate.ONE_WAY || wraps <= 0 || counted >= WRAP_BYTES || bytes % packets == 0) {
      return this;
    }
    caveats.accept(
        "some counts of bytes may have wrapped at 32 bits, so a flood at a high port can pass for a stream; shorten the active timeout");
    return new Flow(
        atMillis,
        source,
        destination,
        port,
        fate,
        packets,
        bytes + wraps * WRAP_BYTES * rate,
        durationMillis,
        sampling,
        isEmpty,
        mayBeInduced,
        lateMillis);
  }

  /** Its last {@code millis}, with that share of its counts. */
  Flow lastPart(long millis, double share) {
    return new Flow(
        atMillis,
        source,
        destination,
        port,
        fate,
        (long) (packets * share),
        (long) (bytes * share),
        millis,
        sampling,
        isEmpty,
        mayBeInduced,
        lateMillis);
  }

  /**
   * For a record with no duration. Only its rate tells a flood from a long call, and only its
   * length a guess from an idle session, so it is taken to be long.
   */
  Flow untimed(long longestMillis, Consumer<String> caveats) {
    boolean mayBeALogin = fate.isSession() && packets > 0 && Ports.asksForPassword(port);
    if (!mayBeALogin && (fate != Fate.ONE_WAY || samples() < LEAST_STREAM_PACKETS)) {
      return this;
    }
    caveats.accept(
        "some records lack a start or an end, so UDP floods and guessing in them may be missed");
    return lastPart(longestMillis, 1);
  }
}
