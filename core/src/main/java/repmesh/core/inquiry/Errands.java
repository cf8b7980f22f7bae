package repmesh.core.inquiry;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import repmesh.core.host.Self;
import repmesh.core.log.Page;
import repmesh.core.wire.Message.Found;
import repmesh.core.wire.Message.Search;

/**
 * Sends this node's searches: one at a time to each witness, and only so many in a tick, so that
 * the answers never crowd out news. It checks the seal of every page that comes back.
 */
final class Errands {
  private static final int SENT_PER_TICK = 32;
  private static final long TIMEOUT_MILLIS = 3_000;

  /** Enough to dial a node that is up. One that has no link is most often down. */
  private static final long UNLINKED_TIMEOUT_MILLIS = 700;

  /**
   * {@code done} is called once, with null for no answer, unless the errand is no longer wanted.
   */
  record Errand(Search search, BooleanSupplier wanted, Consumer<@Nullable Found> done) {}

  private static final class Line {
    final ArrayDeque<Errand> waiting = new ArrayDeque<>();
    @Nullable Errand sent;
    long sentMillis;
  }

  private final Self self;
  private final Int2ObjectLinkedOpenHashMap<Line> lines = new Int2ObjectLinkedOpenHashMap<>();
  private int room = SENT_PER_TICK;

  Errands(Self self) {
    this.self = self;
  }

  void add(int witness, Errand errand) {
    Line line = lines.computeIfAbsent(witness, _ -> new Line());
    line.waiting.add(errand);
    sendNext(witness, line);
  }

  void found(int peer, Found found) {
    Line line = lines.get(peer);
    Errand errand = line == null ? null : line.sent;
    if (line == null || errand == null || errand.search.request() != found.request()) {
      return;
    }
    line.sent = null;
    Page page = found.page();
    boolean isFit =
        page == null
            || (page.header().reporter() == errand.search.reporter()
                && self.isGenuine(page.sealed(), peer));
    finish(errand, isFit ? found : null);
    sendNext(peer, line);
  }

  void tick() {
    room = SENT_PER_TICK;
    for (int witness : lines.keySet().toIntArray()) {
      Line line = lines.get(witness);
      long timeout = self.isLinked(witness) ? TIMEOUT_MILLIS : UNLINKED_TIMEOUT_MILLIS;
      if (line.sent == null && line.waiting.isEmpty()) {
        lines.remove(witness);
      } else if (line.sent == null) {
        sendNext(witness, line);
      } else if (self.uptimeMillis() - line.sentMillis >= timeout) {
        // A silent witness is waited for once, not once for each of its logs.
        lines.remove(witness);
        finish(line.sent, null);
        List.copyOf(line.waiting).forEach(errand -> finish(errand, null));
      }
    }
  }

  private void sendNext(int witness, Line line) {
    while (room > 0 && line.sent == null && !line.waiting.isEmpty()) {
      Errand errand = line.waiting.remove();
      if (errand.wanted.getAsBoolean()) {
        room--;
        line.sent = errand;
        line.sentMillis = self.uptimeMillis();
        lines.getAndMoveToLast(witness);
        self.send(witness, errand.search);
      }
    }
  }

  private static void finish(Errand errand, @Nullable Found found) {
    if (errand.wanted.getAsBoolean()) {
      errand.done.accept(found);
    }
  }
}
