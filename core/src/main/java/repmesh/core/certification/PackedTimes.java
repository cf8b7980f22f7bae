package repmesh.core.certification;

import static repmesh.core.host.Timing.NEVER;

import java.util.Arrays;
import repmesh.core.certification.QuorumTimes.Attack;

/**
 * {@link QuorumTimes} in a third of the memory. Two bytes tell which of its times differ from the
 * usual, and each of those follows as a varint of its distance from the first.
 */
final class PackedTimes {
  private static final int TIMES = 14;
  private static final int PER_ATTACK = 3;
  private static final int MASK_BYTES = 2;
  private static final int MOST_VARINT_BYTES = 10;

  private PackedTimes() {}

  static byte[] pack(QuorumTimes it) {
    long[] times = {
      it.newest().millis(),
      it.newest().endMillis(),
      it.newest().turnMillis(),
      it.longest().millis(),
      it.longest().endMillis(),
      it.longest().turnMillis(),
      it.first().millis(),
      it.first().endMillis(),
      it.first().turnMillis(),
      it.statedMillis(),
      it.liftedMillis(),
      it.renewedMillis(),
      it.clearMillis(),
      it.waitingMillis()
    };
    byte[] bytes = new byte[MASK_BYTES + TIMES * MOST_VARINT_BYTES];
    int at = MASK_BYTES;
    for (int i = 0; i < TIMES; i++) {
      if (times[i] != usual(times, i)) {
        bytes[i / Byte.SIZE] |= (byte) (1 << i % Byte.SIZE);
        long distance = times[i] - (i == 0 ? 0 : times[0]);
        long rest = distance << 1 ^ distance >> 63;
        for (; rest >>> 7 != 0; rest >>>= 7) {
          bytes[at++] = (byte) (rest | 0x80);
        }
        bytes[at++] = (byte) rest;
      }
    }
    return Arrays.copyOf(bytes, at);
  }

  static QuorumTimes unpack(byte[] bytes) {
    long[] times = new long[TIMES];
    int at = MASK_BYTES;
    for (int i = 0; i < TIMES; i++) {
      if ((bytes[i / Byte.SIZE] & 1 << i % Byte.SIZE) == 0) {
        times[i] = usual(times, i);
        continue;
      }
      long folded = 0;
      int shift = 0;
      do {
        folded |= (bytes[at] & 0x7fL) << shift;
        shift += 7;
      } while (bytes[at++] < 0);
      times[i] = times[0] + (folded >>> 1 ^ -(folded & 1));
    }
    return new QuorumTimes(
        new Attack(times[0], times[1], times[2]),
        new Attack(times[3], times[4], times[5]),
        new Attack(times[6], times[7], times[8]),
        times[9],
        times[10],
        times[11],
        times[12],
        times[13]);
  }

  /** The longest and the first attack are mostly the newest. */
  private static long usual(long[] times, int index) {
    return index >= PER_ATTACK && index < 3 * PER_ATTACK ? times[index % PER_ATTACK] : NEVER;
  }
}
