package repmesh.core.certification;

import static repmesh.core.host.Timing.NEVER;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Stream;
import repmesh.core.host.Disk;
import repmesh.core.host.KeyFolder;
import repmesh.core.host.Machine;

/**
 * The history on disk, twice. The copy beside the key outlives a wipe or a roll-back of the data
 * folder, and the one in the data folder outlives a new key. A start takes their union.
 */
final class SavedHistory {
  /** Whether the copy beside the key has all that the key has named, but for its last seconds. */
  static final String IS_COMPLETE = "is-complete";

  private final Machine machine;
  private final Disk keyDisk;
  private final ClaimLog inData;
  private final ClaimLog besideKey;
  private final List<Claim> unsaved = new ArrayList<>();
  private boolean isComplete;
  private boolean copiesAgree;

  SavedHistory(Machine machine) {
    this.machine = machine;
    keyDisk = machine.keyFolder().history();
    inData = new ClaimLog(machine.claims(), machine.disk());
    besideKey = new ClaimLog(machine.keyFolder().claims(), keyDisk);
  }

  /** Also gives each copy the claims that only the other has. */
  void replay(Consumer<Claim> visitor) {
    var ofData = new TreeMap<ClaimId, Claim>();
    inData.replay(claim -> ofData.put(claim.id(), claim));
    // The second copy is not gathered, or a start would take twice the memory that a run does.
    var visited = new TreeSet<ClaimId>();
    besideKey.replay(claim -> {
      if (visited.add(claim.id())) {
        visitor.accept(claim);
        if (ofData.remove(claim.id()) == null) {
          inData.append(claim);
        }
      }
    });
    ofData.values().forEach(visitor.andThen(besideKey::append));
  }

  /** Newest first. */
  List<ClaimLog.SavedTip> loadTips() {
    List<ClaimLog.SavedTip> tips =
        Stream.concat(inData.loadTips().stream(), besideKey.loadTips().stream())
            .sorted(Comparator.comparing(tip -> tip.ref().id(), Comparator.reverseOrder()))
            .toList();
    copiesAgree = inData.loadedMillis(0) == besideKey.loadedMillis(0);
    return tips;
  }

  boolean copiesAgree() {
    return copiesAgree;
  }

  /**
   * Finds out, once the tips are loaded, whether this key may have named more than is here.
   *
   * @param certifiedMillis the turn of the newest certificate that this key is known to have seen
   * @param heldMillis saved tips that are newer than this lack ancestors
   */
  void judge(long certifiedMillis, long heldMillis) {
    byte[] word = keyDisk.load(IS_COMPLETE);
    // A power cut can take the ancestors of the last tips, but only damage those of earlier ones.
    boolean isDamaged = heldMillis < Math.max(besideKey.loadedMillis(2), inData.loadedMillis(2));
    isComplete = !isDamaged && (word != null ? word[0] == 1 : needsNoWord(certifiedMillis));
    if (!isComplete || word == null) {
      saveWord();
    }
  }

  boolean isComplete() {
    return isComplete;
  }

  /**
   * Whether the folder beside the key takes no writes, so that a wipe would forget what is named.
   */
  boolean cannotSave() {
    KeyFolder folder = machine.keyFolder();
    return keyDisk.failure() != null
        || Stream.of(folder.tail(), folder.marks(), folder.keptPages(), folder.certifiedTime())
            .anyMatch(file -> file.failure() != null);
  }

  /** Comes after the save that makes it so. */
  void markComplete() {
    isComplete = true;
    saveWord();
  }

  /**
   * A claim counts only under a saved certificate, so it waits for the next, and shares its sync.
   */
  void append(Claim claim) {
    unsaved.add(claim);
  }

  /** Calls back once they are synced beside the key. */
  void saveTips(List<ClaimLog.SavedTip> tips, long newestTurnMillis, Runnable done) {
    ClaimLog.EncodedTips encoded = ClaimLog.encode(tips, newestTurnMillis);
    appendUnsaved();
    inBoth(log -> log.saveTips(encoded));
    machine.disk().syncSoon(() -> {});
    keyDisk.syncSoon(done);
  }

  /** Calls back once the claims so far would outlive a power cut and a wipe of the data folder. */
  void sync(Runnable done) {
    appendUnsaved();
    keyDisk.sync(done);
  }

  void dropBefore(long floorMillis) {
    inBoth(log -> log.dropBefore(floorMillis));
  }

  /**
   * A new key has its tail and has seen no certificate. A key from before there was a second copy
   * has a data folder that reaches the last one that it saw.
   */
  private boolean needsNoWord(long certifiedMillis) {
    return machine.keyFolder().tail().load() != null
        && (certifiedMillis == NEVER
            || certifiedMillis - inData.loadedMillis(0) <= HistoryReplica.MOST_UNSAVED_MILLIS);
  }

  private void saveWord() {
    keyDisk.save(IS_COMPLETE, new byte[] {(byte) (isComplete ? 1 : 0)});
    keyDisk.sync(() -> {});
  }

  private void appendUnsaved() {
    inBoth(log -> unsaved.forEach(log::append));
    unsaved.clear();
  }

  private void inBoth(Consumer<ClaimLog> change) {
    change.accept(inData);
    change.accept(besideKey);
  }
}
