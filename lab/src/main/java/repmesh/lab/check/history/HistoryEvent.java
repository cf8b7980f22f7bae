package repmesh.lab.check.history;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;

/**
 * A line of a history. Times are milliseconds on the driver's monotonic clock, so no node's clock
 * matters. What has two times happened somewhere between them.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "is")
public sealed interface HistoryEvent
    permits Setup,
        HistoryEvent.Sent,
        HistoryEvent.Answered,
        HistoryEvent.Harmed,
        HistoryEvent.Healed,
        HistoryEvent.Look,
        HistoryEvent.Uncertified,
        HistoryEvent.FreshnessChanges,
        HistoryEvent.Sighted,
        HistoryEvent.Opinion,
        HistoryEvent.Copies,
        HistoryEvent.Logged,
        HistoryEvent.LogEnded,
        HistoryEvent.Load,
        HistoryEvent.Finished {

  /**
   * A request is about to be posted for the first time. Each node's are numbered from 0.
   *
   * @param votes its entries on story prefixes
   */
  record Sent(
      long at,
      int node,
      int request,
      boolean confirms,
      int count,
      long digest,
      List<PostedVote> votes)
      implements HistoryEvent {}

  /** One attempt at a request has ended, with a status of 0 if no answer came. */
  record Answered(
      long from, long to, int node, int request, int status, long firstSeq, long lastSeq)
      implements HistoryEvent {}

  record Harmed(long from, long to, int fault, FaultKind harm, List<Integer> nodes)
      implements HistoryEvent {}

  record Healed(long from, long to, int fault) implements HistoryEvent {}

  /** What a node says of itself. */
  enum Condition {
    FRESH,
    STALE,
    SYNCING,
    SILENT
  }

  /**
   * A node was asked for its blocks, and then for its status.
   *
   * @param blocks how the list was marked; syncing if it was refused
   * @param added since the last list that this node gave
   */
  record Look(
      long from,
      long to,
      int node,
      Condition blocks,
      Condition status,
      List<String> added,
      List<String> removed)
      implements HistoryEvent {
    public boolean hasList() {
      return blocks == Condition.FRESH || blocks == Condition.STALE;
    }
  }

  /** The rows of a fresh list that have no certificate, if any. Its look comes next. */
  record Uncertified(int node, List<String> prefixes) implements HistoryEvent {}

  /**
   * How often a node's process has turned fresh or ceased to be. It is asked right after each look
   * that found it stale or syncing.
   */
  record FreshnessChanges(long from, long to, int node, long count) implements HistoryEvent {}

  /**
   * A node's decision on a prefix of which its own sensor said at {@code posted} that it is sure.
   */
  record Sighted(long posted, long from, long to, int node, String state, boolean stale)
      implements HistoryEvent {}

  record Standing(int reporter, double credibility, boolean probation, boolean forked) {}

  /** The reporters that a node does not believe in full. */
  record Opinion(long at, int node, List<Standing> doubted) implements HistoryEvent {}

  enum Occasion {
    /** Each node's own disk, as soon as the entries were acknowledged. */
    ACKNOWLEDGED,
    /** Each node's own disk, once the mesh has had time to repair. */
    REPAIRED,
    /** Through each node, from wherever it finds them. */
    FETCHED
  }

  /** Who showed a run of a log's entries. The nodes in no list said that they lack it. */
  record Copies(
      long from,
      long to,
      Occasion occasion,
      int log,
      long firstSeq,
      List<Integer> same,
      List<Integer> different,
      List<Integer> silent)
      implements HistoryEvent {}

  /**
   * A run of entries in a log as it was read at the end. {@code request} is -1 if it is no
   * request's.
   */
  record Logged(int log, int request, long firstSeq, int count, long digest)
      implements HistoryEvent {}

  /** The reading of a log is over. {@code failure} is empty if it got to the end. */
  record LogEnded(int log, int reader, String failure) implements HistoryEvent {}

  /** The load average of the driver's machine. */
  record Load(long at, double average) implements HistoryEvent {}

  record Finished(long at) implements HistoryEvent {}
}
