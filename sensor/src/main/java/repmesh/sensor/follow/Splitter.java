package repmesh.sensor.follow;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.ArrayList;
import java.util.List;

/** Cuts bytes into lines, and keeps the start of one that is unfinished. */
final class Splitter {
  static final int PIECE_BYTES = 1 << 16;

  private final StringBuilder unfinished = new StringBuilder();
  private long unfinishedBytes;

  List<String> split(byte[] bytes, int length) {
    var text = new String(bytes, 0, length, ISO_8859_1);
    var lines = new ArrayList<String>();
    int start = 0;
    // A writer that does not append leaves a hole at the start of a file that was emptied under it.
    while (unfinished.isEmpty() && start < length && bytes[start] == 0) {
      start++;
      unfinishedBytes++;
    }
    for (int end = text.indexOf('\n'); end >= 0; end = text.indexOf('\n', start)) {
      if (unfinishedBytes == 0) {
        lines.add(text.substring(start, end));
      } else {
        keep(text, start, end);
        lines.addAll(finish());
      }
      start = end + 1;
    }
    keep(text, start, length);
    return lines;
  }

  /** The unfinished line, if there is one, for when no more will come. */
  List<String> finish() {
    List<String> last = unfinishedBytes == 0 ? List.of() : List.of(unfinished.toString());
    unfinished.setLength(0);
    unfinishedBytes = 0;
    return last;
  }

  String unfinished() {
    return unfinished.toString();
  }

  long unfinishedBytes() {
    return unfinishedBytes;
  }

  private void keep(String text, int start, int end) {
    unfinished.append(text, start, Math.min(end, start + Lines.MAX_CHARS - unfinished.length()));
    unfinishedBytes += end - start;
  }
}
