package repmesh.core.replication.read;

import java.util.List;
import repmesh.core.log.entry.Entry;

/** The answer to a request to read a log. */
public sealed interface Reading {
  /** Entries with no gap, numbered from {@code firstSeq}. */
  record Entries(long firstSeq, List<Entry> entries) implements Reading {}

  /**
   * The entries may exist, but the nodes within reach do not bear them out.
   *
   * @param proved those that they do bear out, from the first that was asked for
   * @param disputed what follows those on this disk, in a local read. Otherwise at some seats, if
   *     the key has forked or is retired
   */
  record Unavailable(String reason, Entries proved, List<Branch> disputed) implements Reading {
    public Unavailable(String reason) {
      this(reason, new Entries(1, List.of()), List.of());
    }
  }

  /** The entries before {@code nextSeq} are older than that time, and no longer kept. */
  record Expired(long nextSeq, long beforeMillis) implements Reading {}

  /** Entries that the key has signed, and how many nodes say that they have marked them. */
  record Branch(Entries entries, int marks) {}
}
