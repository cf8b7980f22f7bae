package repmesh.sensor.listen;

import java.nio.ByteBuffer;
import java.security.SecureRandom;
import repmesh.core.table.Salt;

/**
 * Knows a datagram that comes again, as UDP's may. An exporter numbers or dates each, so the same
 * bytes are the same samples. The room is fixed, and a datagram pushes out any other in its slot.
 */
final class RepeatedDatagrams {
  private static final Salt SALT = Salt.draw(new SecureRandom());
  private static final int SLOTS = 1 << 18;
  private static final long LONGEST_DELAY_MILLIS = 10_000;

  private final long[] hashes = new long[SLOTS];
  private final long[] firstMillis = new long[SLOTS];

  /** Its port is left out, since each relay on one host has its own. */
  static long hashOf(Datagram datagram) {
    ByteBuffer in = datagram.bytes().duplicate();
    long hash = SALT.mix(datagram.exporter().hash(SALT), in.remaining());
    while (in.hasRemaining()) {
      hash = SALT.mix(hash, in.remaining() >= Long.BYTES ? in.getLong() : in.get());
    }
    return hash;
  }

  /** Notes it too. */
  boolean has(long hash, long atMillis) {
    int slot = (int) hash & (SLOTS - 1);
    if (hashes[slot] == hash && Math.abs(atMillis - firstMillis[slot]) <= LONGEST_DELAY_MILLIS) {
      return true;
    }
    hashes[slot] = hash;
    firstMillis[slot] = atMillis;
    return false;
  }
}
