package repmesh.core.replication.read;

import java.util.List;
import repmesh.core.log.entry.Entry;

/** The answer to a request to read a log. */
public sealed interface Reading {
  /** Entries with no gap, numbered from {@code firstSeq}. */
  record Entries(long firstSeq, List<Entry> entries) implements Reading {}

  /** The entries may exist, but the nodes within reach do not bear them out. */
  record Unavailable(String reason) implements Reading {}
}
