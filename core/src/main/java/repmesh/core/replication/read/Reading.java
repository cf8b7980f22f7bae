package repmesh.core.replication.read;

import java.util.List;
import repmesh.core.log.entry.Entry;

/** The answer to a request to read a log. */
public sealed interface Reading {
  /**
   * Entries with no gap, numbered from {@code firstSeq}.
   *
   * @param provisionalFrom in a local read, the first of them that too few seats bear out to rule
   *     out a stolen key's forgery. Or 0
   */
  record Entries(long firstSeq, List<Entry> entries, long provisionalFrom) implements Reading {
    public Entries(long firstSeq, List<Entry> entries) {
      this(firstSeq, entries, 0);
    }
  }

  /** The entries may exist, but the nodes within reach do not bear them out. */
  record Unavailable(String reason) implements Reading {}
}
