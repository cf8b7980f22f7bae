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
  private static final int SLOTS = 1 << 17;
  private static final long LONGEST_DELAY_MILLIS = 10_000;

  private final long[] hashes = new long[SLOTS];
  private final long[] firstMillis = new long[SLOTS];

  /** Notes it too. Its port is left out, since each relay on one host has its own. */
  boolean has(Datagram datagram) {
    ByteBuffer in = datagram.bytes().duplicate();
    long hash = SALT.mix(datagram.exporter().hash(SALT), in.remaining());
    while (in.hasRemaining()) {
      hash = SALT.mix(hash, in.remaining() >= Long.BYTES ? in.getLong() : in.get());
    }
    int slot = (int) hash & (SLOTS - 1);
    if (hashes[slot] == hash
        && Math.abs(datagram.atMillis() - firstMillis[slot]) <= LONGEST_DELAY_MILLIS) {
      return true;
    }
    hashes[slot] = hash;
    firstMillis[slot] = datagram.atMillis();
    return false;
  }
}
