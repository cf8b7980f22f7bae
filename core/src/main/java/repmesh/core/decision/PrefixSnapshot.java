package repmesh.core.decision;

import java.util.Collection;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import repmesh.core.log.entry.Prefix;

/** The prefixes that were known at one moment, to be visited in steps while the tables change. */
public final class PrefixSnapshot {
  private final List<? extends Collection<Prefix>> tables;
  private int table = -1;
  private Iterator<Prefix> rest = Collections.emptyIterator();

  /** None of the tables may change. All but the last are searched, so they should be hash sets. */
  PrefixSnapshot(List<? extends Collection<Prefix>> tables) {
    this.tables = tables;
  }

  /** Visits up to so many more, none of them twice, and tells whether any may be left. */
  public boolean visit(int most, Consumer<Prefix> visitor) {
    for (int i = 0; i < most; i++) {
      while (!rest.hasNext()) {
        if (table + 1 == tables.size()) {
          return false;
        }
        rest = tables.get(++table).iterator();
      }
      Prefix prefix = rest.next();
      if (!isInEarlierTable(prefix)) {
        visitor.accept(prefix);
      }
    }
    return true;
  }

  void visitAll(Consumer<Prefix> visitor) {
    visit(Integer.MAX_VALUE, visitor);
  }

  private boolean isInEarlierTable(Prefix prefix) {
    for (int i = 0; i < table; i++) {
      if (tables.get(i).contains(prefix)) {
        return true;
      }
    }
    return false;
  }
}
