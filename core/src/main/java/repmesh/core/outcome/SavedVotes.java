package repmesh.core.outcome;

import java.util.ArrayList;
import java.util.stream.Stream;
import repmesh.core.credibility.Credibility;
import repmesh.core.host.Disk;
import repmesh.core.host.Machine;

/**
 * Keeps the old verdicts that have tipped a prefix and await its outcome. They have left the
 * evidence, so no refill brings them back, and they lie beside the key, so no wipe takes them.
 */
final class SavedVotes {
  private static final String NAME = "old-votes";

  private final Disk besideKey;
  private final Credibility credibility;

  SavedVotes(Machine machine, Credibility credibility) {
    this.credibility = credibility;
    besideKey = machine.keyFolder().history();
    var batches = new ArrayList<byte[]>();
    for (byte[] next; (next = besideKey.load(nameOf(batches.size()))) != null; ) {
      batches.add(next);
    }
    // Earlier releases kept one batch, with the data.
    credibility.restoreOldVerdicts(
        batches.isEmpty() ? Stream.ofNullable(machine.disk().load(NAME)).toList() : batches);
  }

  void tick() {
    credibility.saveOldVerdicts((votes, number) -> {
      besideKey.save(nameOf(number), votes);
      besideKey.syncSoon(() -> {});
    });
  }

  private static String nameOf(int batch) {
    return NAME + "-" + batch;
  }
}
