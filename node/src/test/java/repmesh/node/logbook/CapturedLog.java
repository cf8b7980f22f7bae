package repmesh.node.logbook;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.LongSupplier;
import org.slf4j.event.EventRecordingLogger;
import org.slf4j.event.SubstituteLoggingEvent;
import org.slf4j.helpers.MessageFormatter;
import org.slf4j.helpers.SubstituteLogger;

/** A log that a test can read. */
public final class CapturedLog {
  private final Queue<SubstituteLoggingEvent> events = new ArrayDeque<>();

  public Logbook logbook(LongSupplier nanoTime) {
    var named = new SubstituteLogger("test", events, false);
    return new Logbook(new EventRecordingLogger(named, events), nanoTime);
  }

  /** Those written since the last call, each after its level. */
  public List<String> take() {
    List<String> lines = events.stream().map(CapturedLog::format).toList();
    events.clear();
    return lines;
  }

  private static String format(SubstituteLoggingEvent event) {
    return event.getLevel()
        + " "
        + MessageFormatter.basicArrayFormat(event.getMessage(), event.getArgumentArray());
  }
}
