package repmesh.cli.feed;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.DSYNC;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import repmesh.node.config.TextFile;

/**
 * What the feed has last told of each prefix that is in one of its states, so that it need not tell
 * it again when the node restarts.
 *
 * <p>The file is a write-ahead log. {@code PREFIX STATE} is synced before its line is told, and a
 * line with a dot follows once the output is synced. What comes after the last dot may or may not
 * have been told, so it equals no state.
 */
final class ToldStates {
  /** The prefix is in none of the feed's states. */
  static final String LEFT = "-";

  private static final String UNSURE = "?";
  private static final String COMMIT = ".";
  private static final String WHAT = "states that the feed has told";
  private static final int SPARE_LINES = 10_000;

  private final Map<String, String> states = new TreeMap<>();
  private final @Nullable Path file;
  private boolean isWhole;
  private long lines;
  private boolean hasUncommitted;

  /** Knows nothing yet. With no file, it lasts as long as the process. */
  ToldStates(@Nullable Path file) {
    this.file = file;
  }

  /** Goes on from the last run, if that has left the file. */
  void load() {
    if (file == null || Files.notExists(file)) {
      return;
    }
    List<String> all = TextFile.read(WHAT, file, text -> text.lines().toList());
    int committed = all.lastIndexOf(COMMIT);
    for (int i = 0; i < all.size(); i++) {
      String[] words = all.get(i).split(" ", -1);
      // A torn line was never told.
      if (words.length == 2 && words[0].matches("[0-9a-f.:]+/[0-9]+")) {
        put(words[0], i < committed ? words[1] : UNSURE);
      }
    }
    isWhole = true;
    rewrite();
  }

  /** Whether it has all that the reader takes to be in force. */
  boolean isWhole() {
    return isWhole;
  }

  boolean has(String prefix, String state) {
    return state.equals(states.get(prefix));
  }

  List<String> allBut(Set<String> prefixes) {
    return states.keySet().stream().filter(prefix -> !prefixes.contains(prefix)).toList();
  }

  /** Before a reset is told, which empties the reader's copy. */
  void beginReset() throws IOException {
    isWhole = false;
    if (file != null) {
      Files.deleteIfExists(file);
    }
  }

  /** Just these have been told since the reset, and the output is synced. */
  void endReset(Set<String> prefixes) {
    states.keySet().retainAll(prefixes);
    isWhole = true;
    rewrite();
  }

  /** Before these are told. */
  void intend(Map<String, String> next) throws IOException {
    if (isWhole && !next.isEmpty()) {
      append(format(next));
      lines += next.size();
      hasUncommitted = true;
    }
    next.keySet().forEach(prefix -> states.put(prefix, UNSURE));
  }

  /** Once they are. */
  void told(Map<String, String> next) {
    next.forEach(this::put);
  }

  boolean hasUncommitted() {
    return hasUncommitted;
  }

  /** The output is synced. */
  void commit() throws IOException {
    if (!isWhole || !hasUncommitted) {
      return;
    }
    if (lines > 2L * states.size() + SPARE_LINES || states.containsValue(UNSURE)) {
      rewrite();
    } else {
      append(COMMIT + "\n");
      hasUncommitted = false;
    }
  }

  private void put(String prefix, String state) {
    states.compute(prefix, (_, _) -> state.equals(LEFT) ? null : state);
  }

  private void append(String text) throws IOException {
    if (file != null) {
      Files.writeString(file, text, APPEND, DSYNC);
    }
  }

  private void rewrite() {
    if (file != null) {
      TextFile.replaceOutput(WHAT, file, format(states) + COMMIT + "\n");
    }
    lines = states.size();
    hasUncommitted = false;
  }

  private static String format(Map<String, String> states) {
    return states.entrySet().stream()
        .map(it -> it.getKey() + " " + it.getValue() + "\n")
        .collect(Collectors.joining());
  }
}
