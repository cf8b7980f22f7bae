package repmesh.sensor.report;

import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import repmesh.core.decision.state.Allowlist;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Prefix;
import repmesh.sensor.follow.Bookmark;

/** Where entries go. For one thread. */
public interface Outlet extends Closeable {
  /** Tells which of the accusations that wait would undo a lift. */
  interface Lifts {
    boolean voids(Prefix prefix, Category category, long madeMillis);

    /** While they are not, an accusation that has waited could undo one. */
    default boolean areAllKnown() {
      return true;
    }
  }

  /** From now on no entry goes out that those void. */
  default void heed(Lifts lifts) {}

  /** Where the last run stopped. */
  @Nullable Bookmark bookmark();

  /** Returns when the last run made its entries, and from now on saves what {@code times} gives. */
  default Stream<Map.Entry<String, Long>> keepToldTimes(
      LongFunction<Stream<Map.Entry<String, Long>>> times) {
    return Stream.empty();
  }

  /** Those times have changed, though no entry was made. */
  default void toldTimesChanged() {}

  /** The allows that were known when an earlier run made the entries that it left held. */
  default List<Prefix> spared() {
    return List.of();
  }

  /** Entries wait for {@link #release}, in this run or a later one. */
  default void holdForPolicy() {}

  /**
   * Lets the entries go that were held, but for those that touch {@code news}, the networks that
   * the detectors did not know to spare. No entry that waits goes out if it lies within {@code
   * allowed}.
   */
  default void release(
      List<Prefix> allowed, Map<String, Long> untilMillis, Allowlist news, long nowMillis)
      throws IOException {}

  /** The id that the node last gave for its key, or an empty one. */
  default void reportAs(String reporter) {}

  /** Takes all that the log gave up to {@code after}. */
  void add(List<Entry> entries, @Nullable Bookmark after);

  /** Takes answers to the mesh, which have budgets of their own and so never give way. */
  void addAnswers(List<Entry> entries);

  /** Does what is due, without waiting for the node. */
  void tick(long nowMillis) throws IOException;

  /** While there is none, the log must wait. */
  boolean hasRoom();

  /** How many entries have not got out yet. */
  int waiting();

  /** How many never will. */
  long dropped();

  /** The saved allows, with those that have ended of late. */
  default List<Prefix> sparedLately() {
    return List.of();
  }
}
