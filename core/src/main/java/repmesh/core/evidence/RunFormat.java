package repmesh.core.evidence;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.Hash;

/**
 * The file of one round. Its first record lists the pages that came since the round before, and
 * each of the others has their verdicts in a few shards, as {@link PackedRun}s. Every record ends
 * in a tag that only this node can make, so what bears one needs no other check.
 *
 * @param keyOf a digest of the key that a reporter has now, or 0. Rival rosters may differ on it
 */
record RunFormat(Hash secret, IntToLongFunction keyOf) {
  static final int SHARDS_PER_RECORD = 16;
  static final int RECORDS = 1 + PrefixTable.SHARDS / SHARDS_PER_RECORD;
  static final int TAG_BYTES = 16;

  /** Changes with the layout, so that a later release takes these files for damaged. */
  private static final int LAYOUT = 2;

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
