package repmesh.core.untold;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import repmesh.core.log.Header;

/** Which entries of each log its pages may have left untold, and when. The headers show that. */
final class UntoldSpans {
  /** Pages so close together share a span, which saves memory and costs some reading. */
  private static final long SPAN_MILLIS = 10_000;

  /** The entries from {@code firstSeq} to before {@code nextSeq}, and the stamps of their pages. */
  record Span(long firstSeq, long nextSeq, long firstMillis, long lastMillis) {
    Span with(Span other) {
      return new Span(
          Math.min(firstSeq, other.firstSeq),
          Math.max(nextSeq, other.nextSeq),
          Math.min(firstMillis, other.firstMillis),
          Math.max(lastMillis, other.lastMillis));
    }
  }

  private final long memoryMillis;
  private final Int2ObjectMap<List<Span>> byLog = new Int2ObjectOpenHashMap<>();

  UntoldSpans(long memoryMillis) {
    this.memoryMillis = memoryMillis;
  }

  /** Takes a page whose news left out some of its entries. */
  void add(Header page) {
    long stampMillis = page.stampMillis();
    var span = new Span(page.firstSeq(), page.nextSeq(), stampMillis, stampMillis);
    List<Span> spans = byLog.computeIfAbsent(page.reporter(), _ -> new ArrayList<>());
    if (!spans.isEmpty() && stampMillis < spans.getLast().firstMillis + SPAN_MILLIS) {
      spans.add(spans.removeLast().with(span));
    } else {
      spans.removeIf(old -> old.lastMillis < stampMillis - memoryMillis);
      spans.add(span);
    }
  }

  /** One span over all that was left untold between those stamps, if anything may have been. */
  @Nullable Span between(int log, long sinceMillis, long untilMillis) {
    Span all = null;
    for (Span span : byLog.getOrDefault(log, List.of())) {
      if (span.lastMillis >= sinceMillis && span.firstMillis <= untilMillis) {
        all = all == null ? span : all.with(span);
      }
    }
    return all;
  }
}
