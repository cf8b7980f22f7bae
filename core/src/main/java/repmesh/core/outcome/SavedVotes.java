package repmesh.core.outcome;

import java.util.Arrays;
import java.util.Objects;
import repmesh.core.credibility.Credibility;
import repmesh.core.host.Disk;
import repmesh.core.host.Every;

/**
 * Keeps on disk the old verdicts that have tipped a prefix and await its outcome. They have left
 * the evidence, so no refill brings them back.
 */
final class SavedVotes {
  private static final String NAME = "old-votes";
  private static final long SAVE_EVERY_MILLIS = 10_000;

  /** No votes. A node that never has any writes nothing. */
  private static final byte[] NONE = {0};

  private final Disk disk;
  private final Credibility credibility;
  private final Every saves = new Every(SAVE_EVERY_MILLIS);
  private byte[] saved;

  SavedVotes(Disk disk, Credibility credibility) {
    this.disk = disk;
    this.credibility = credibility;
    saved = Objects.requireNonNullElse(disk.load(NAME), NONE);
    credibility.restoreOldVerdicts(saved);
  }

  void tick(long uptimeMillis) {
    byte[] votes = saves.isDue(uptimeMillis) ? credibility.unscoredOldVerdicts() : null;
    if (votes != null && !Arrays.equals(votes, saved)) {
      saved = votes;
      disk.save(NAME, votes);
      disk.syncSoon(() -> {});
    }
  }
}
