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
  private static final String NAME = "lost-at";

  /** Until the mesh's time is known. */
  static final long JUST_NOW = ByteReader.MAX_NUMBER;

  private final Self self;
  private final long startedMillis;
  private final boolean tookTheRecord;
  private long millis;

  /**
   * Make it before the node's own recovery, which hides the loss. Without the record of the last
   * seal, any disk may be an old copy.
   */
  LostDisk(Self self) {
    this.self = self;
    this.startedMillis = self.uptimeMillis();
    byte[] saved = self.disk().load(NAME);
    this.millis = saved == null ? 0 : ByteReader.decode(saved, ByteReader::number);
    LastSeal record = LastSeal.load(self);
    this.tookTheRecord = record == null && !LastSeal.predatesTheRecord(self);
    if (tookTheRecord
        || isANewKeyOfAnOldSeat()
        || (record != null && record.number() > Witness.lastDraftOn(self.disk(), self.number()))) {
      note(JUST_NOW);
    }
  }

  /** In mesh time, or 0 if it knows of no loss. */
  long millis() {
    return millis;
  }

  /** Whether this life began without the record of its last seal. */
  boolean tookTheRecord() {
    return tookTheRecord;
  }

  void tick() {
    if (millis > self.nowMillis() && self.isSureOfTheTime()) {
      note(Math.max(1, self.timeAtStart() + startedMillis));
    }
  }

  /** It answers in place of a key whose drafts it need not have, and whose notes it has not. */
  private boolean isANewKeyOfAnOldSeat() {
    return self.reporter().seat() != self.number()
        && !Witness.hasClaimOn(self.disk(), self.number());
  }

  private void note(long meshMillis) {
    millis = meshMillis;
    self.disk().save(NAME, ByteWriter.encode(out -> out.number(meshMillis)));
  }
}
