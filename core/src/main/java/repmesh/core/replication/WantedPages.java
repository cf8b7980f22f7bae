package repmesh.core.replication;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import repmesh.core.log.StoredPage;

/** Single pages of this node's lines that someone waits for, and so cannot wait for repair. */
public final class WantedPages {
  static final int MAX_FOR_EACH_LOG = 16;
  private static final int MAX_OF_OTHER_LOGS = 64;

  /** {@code found} hears of the page once it is proved, which may be never. */
  public record Wanted(int log, long number, Consumer<StoredPage> found) {}

  private final int self;
  private final List<Wanted> open = new ArrayList<>();
  private final List<Wanted> unsought = new ArrayList<>();

  WantedPages(int self) {
    this.self = self;
  }

  /** Nothing happens if it is wanted already, or too many are. */
  void add(Wanted page) {
    List<Long> ofLog = open.stream().filter(it -> it.log == page.log).map(Wanted::number).toList();
    if (!ofLog.contains(page.number)
        && ofLog.size() < MAX_FOR_EACH_LOG
        && (page.log == self || open.size() < MAX_OF_OTHER_LOGS)) {
      open.add(page);
      unsought.add(page);
    }
  }

  /** The caller seeks each, and then calls {@link #close}. */
  public List<Wanted> takeUnsought() {
    List<Wanted> taken = List.copyOf(unsought);
    unsought.clear();
    return taken;
  }

  public void close(Wanted page) {
    open.remove(page);
  }
}
