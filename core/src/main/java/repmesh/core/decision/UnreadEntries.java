package repmesh.core.decision;

import repmesh.core.log.Prefix;

/**
 * What a node knows at first hand of the entries that pages have left untold. Neither method may
 * call the engine.
 */
public interface UnreadEntries {
  /** For a node whose pages are all news. */
  UnreadEntries NONE =
      new UnreadEntries() {
        @Override
        public boolean mayAccuse(int log, Window window) {
          return false;
        }

        @Override
        public void read(int log, Window window) {}
      };

  /** The accusations of a prefix that were logged between two stamps. */
  record Window(Prefix prefix, long sinceMillis, long untilMillis) {}

  /** Whether the pages that have been followed may hold such an accusation that is not counted. */
  boolean mayAccuse(int log, Window window);

  /** Has those pages read, for as long as this is called again and again. */
  void read(int log, Window window);
}
