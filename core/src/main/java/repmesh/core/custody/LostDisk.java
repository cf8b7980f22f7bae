package repmesh.core.custody;

import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.host.Self;

/**
 * When this node last started on a disk that was empty or an old copy, or first ran in place of
 * another key. It may have lost any draft or page that it held before, so an author that asks where
 * its log ends must know that.
 */
final class LostDisk {
  private static final String LOST_AT = "lost-at";
  private static final String NEW_KEY_AT = "new-key-at";

  /** Until the mesh's time is known. */
  static final long JUST_NOW = ByteReader.MAX_NUMBER;

  private final Self self;
  private final long startedMillis;
  private final boolean tookTheRecord;
  private long diskMillis;
  private long keyMillis;

  /**
   * Make it before the node's own recovery, which hides the loss. Without the record of the last
   * seal, any disk may be an old copy.
   */
  LostDisk(Self self) {
    this.self = self;
    this.startedMillis = self.uptimeMillis();
    this.diskMillis = load(LOST_AT);
    this.keyMillis = load(NEW_KEY_AT);
    LastSeal record = LastSeal.load(self);
    this.tookTheRecord = record == null && !LastSeal.predatesTheRecord(self);
    if (tookTheRecord
        || (record != null && record.number() > Witness.lastDraftOn(self.disk(), self.number()))) {
      diskMillis = note(LOST_AT, JUST_NOW);
    }
    if (isANewKeyOfAnOldSeat()) {
      keyMillis = note(NEW_KEY_AT, JUST_NOW);
    }
  }

  /** In mesh time, or 0 if it knows of no loss. */
  long millis() {
    return Math.max(diskMillis, keyMillis);
  }

  /** The same without a change of key, which is no sign that the mesh is being restored. */
  long diskMillis() {
    return diskMillis;
  }

  /** Whether this life began without the record of its last seal. */
  boolean tookTheRecord() {
    return tookTheRecord;
  }

  void tick() {
    diskMillis = dated(LOST_AT, diskMillis);
    keyMillis = dated(NEW_KEY_AT, keyMillis);
  }

  private long dated(String name, long millis) {
    return millis > self.nowMillis() && self.isSureOfTheTime()
        ? note(name, Math.max(1, self.timeAtStart() + startedMillis))
        : millis;
  }

  /** It answers in place of a key whose drafts it need not have, and whose notes it has not. */
  private boolean isANewKeyOfAnOldSeat() {
    return self.reporter().seat() != self.number()
        && !Witness.hasClaimOn(self.disk(), self.number());
  }

  private long load(String name) {
    byte[] saved = self.disk().load(name);
    return saved == null ? 0 : ByteReader.decode(saved, ByteReader::number);
  }

  private long note(String name, long meshMillis) {
    self.disk().save(name, ByteWriter.encode(out -> out.number(meshMillis)));
    return meshMillis;
  }
}
