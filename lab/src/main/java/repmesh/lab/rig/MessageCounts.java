package repmesh.lab.rig;

import java.util.Locale;
import java.util.SortedMap;
import java.util.TreeMap;

/** The frames that went one way between the real node and its peers, by kind. Thread-safe. */
public final class MessageCounts {
  /** Bytes are those of the frames with their lengths, without TLS and TCP. */
  public record Total(long frames, long bytes) {}

  private final SortedMap<String, Total> byKind = new TreeMap<>();

  /** {@code kind} is written as a class or a constant is named. */
  synchronized void add(String kind, int frameBytes) {
    Total before = byKind.getOrDefault(kind, new Total(0, 0));
    byKind.put(kind, new Total(before.frames() + 1, before.bytes() + Integer.BYTES + frameBytes));
  }

  /** All since the last call, under names such as {@code ask_tail}. */
  synchronized SortedMap<String, Total> take() {
    var taken = new TreeMap<String, Total>();
    byKind.forEach((kind, total) ->
        taken.put(kind.replaceAll("(?<=[a-z])(?=[A-Z])", "_").toLowerCase(Locale.ROOT), total));
    byKind.clear();
    return taken;
  }
}
