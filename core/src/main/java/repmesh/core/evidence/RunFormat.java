package repmesh.core.evidence;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.IntBuffer;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.Hash;

/**
 * The file of one round. Its first record lists the pages that came since the round before, and
 * each of the others has their verdicts in a few shards, as runs. Every record ends in a tag that
 * only this node can make, so what bears one needs no other check.
 *
 * @param keyOf a digest of the key that a reporter has now, or 0. Rival rosters may differ on it
 */
record RunFormat(Hash secret, IntToLongFunction keyOf) {
  static final int SHARDS_PER_RECORD = 16;
  static final int RECORDS = 1 + PrefixTable.SHARDS / SHARDS_PER_RECORD;
  static final int TAG_BYTES = 16;

  /** Changes with the layout, so that a later release takes these files for damaged. */
  private static final int LAYOUT = 1;

  /** The record comes with room for its tag. */
  byte[] tagged(long file, int index, byte[] record) {
    System.arraycopy(tagOf(file, index, record), 0, record, record.length - TAG_BYTES, TAG_BYTES);
    return record;
  }

  boolean isSound(long file, int index, byte @Nullable [] record) {
    return record != null
        && record.length >= TAG_BYTES
        && Arrays.equals(
            tagOf(file, index, record),
            0,
            TAG_BYTES,
            record,
            record.length - TAG_BYTES,
            record.length);
  }

  static IntBuffer intsOf(byte[] record) {
    return ByteBuffer.wrap(record).order(ByteOrder.LITTLE_ENDIAN).asIntBuffer();
  }

  static int intsFor(Run run) {
    return 2 + run.keyCount() * Run.KEY_INTS + run.size();
  }

  /** In a file, pages are numbered from its first. The run is spoilt. */
  static void write(Run run, long firstPage, IntBuffer out) {
    run.renumber(-firstPage);
    out.put(run.keyCount()).put(run.size());
    out.put(run.keys(), 0, run.keyCount() * Run.KEY_INTS).put(run.verdicts(), 0, run.size());
  }

  static void read(IntBuffer in, long firstPage, Run run) {
    int keyCount = in.get();
    int size = in.get();
    run.clear(keyCount, size);
    run.resize(keyCount, size);
    in.get(run.keys(), 0, keyCount * Run.KEY_INTS).get(run.verdicts(), 0, size);
    run.renumber(firstPage);
  }

  private byte[] tagOf(long file, int index, byte[] record) {
    MessageDigest digest = Hash.digest();
    digest.update(secret.toBytes());
    digest.update(
        ByteBuffer.allocate(20)
            .putInt(LAYOUT)
            .putLong(file)
            .putInt(index)
            .putInt(record.length)
            .array());
    digest.update(record, 0, record.length - TAG_BYTES);
    return digest.digest();
  }
}
