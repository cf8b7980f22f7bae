package repmesh.core.custody;

import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.bytes.MalformedException;
import repmesh.core.host.Self;
import repmesh.core.log.SealedHeader;

/**
 * The record of the last seal that this key has made. No seal leaves the node before it is in the
 * record, so a node that has lost its data still knows where its log ends, whoever lies.
 *
 * @param seal null if the key has made none
 * @param recentKeys the request keys up to that seal which the {@link KeyDigest} may lack, if known
 */
record LastSeal(@Nullable SealedHeader seal, KeyDigest.@Nullable Keys recentKeys) {
  /** On every disk that has been used by a version which keeps the record. */
  private static final String MARK = "expects-last-seal";

  /** Neither a seal, nor empty like the record of a new key. */
  private static final byte[] ERASED = {0};

  LastSeal(@Nullable SealedHeader seal) {
    this(seal, null);
  }

  /** Null if there is none of this log. */
  static @Nullable LastSeal load(Self self) {
    byte[] bytes = self.besideKey().lastSeal().load();
    if (bytes == null || bytes.length == 0) {
      return bytes == null ? null : new LastSeal(null);
    }
    try {
      var in = new ByteReader(bytes);
      SealedHeader seal = SealedHeader.read(in);
      return seal.header().reporter() == self.number()
              && seal.isGenuine(self.directory(), self.verifier())
          ? new LastSeal(seal, in.remaining() == 0 ? null : KeyDigest.Keys.read(in))
          : null;
    } catch (MalformedException _) {
      return null;
    }
  }

  /** Whether the key has sealed a page under another number than it has now. */
  static boolean isOfAnotherLog(Self self) {
    byte[] bytes = self.besideKey().lastSeal().load();
    try {
      return bytes != null
          && bytes.length > 0
          && SealedHeader.read(new ByteReader(bytes)).header().reporter() != self.number();
    } catch (MalformedException _) {
      return false;
    }
  }

  /** For a record that has turned out to be an old copy. */
  static void erase(Self self) {
    self.besideKey().lastSeal().save(ERASED, () -> {});
  }

  /** Whether the key has run on this disk, but only under a version that kept no record. */
  static boolean predatesTheRecord(Self self) {
    return self.disk().load(MARK) == null && Witness.hasClaimOn(self.disk(), self.number());
  }

  static void markDisk(Self self) {
    if (self.disk().load(MARK) == null) {
      self.disk().save(MARK, new byte[] {1});
    }
  }

  long number() {
    return seal == null ? 0 : seal.header().number();
  }

  void save(Self self, Runnable whenDurable) {
    var out = new ByteWriter();
    if (seal != null) {
      seal.write(out);
    }
    if (recentKeys != null) {
      recentKeys.write(out);
    }
    self.besideKey().lastSeal().save(out.toBytes(), whenDurable);
  }
}
