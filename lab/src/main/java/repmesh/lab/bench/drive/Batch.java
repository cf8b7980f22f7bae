package repmesh.lab.bench.drive;

import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.lab.bench.recording.Recording.Fate;
import repmesh.lab.bench.recording.Recording.Setback;
import repmesh.lab.traffic.Event;

/** The events of one request: all verdicts or all confirmations, of one sensor. */
final class Batch {
  private static final List<String> CATEGORIES =
      Stream.of(Category.values())
          .map(category -> category.name().toLowerCase(Locale.ROOT))
          .toList();

  final long first;
  final List<Event> events;
  long sentMillis;
  boolean failed;
  boolean throttled;

  /** Whether some try ended without saying that nothing was logged. */
  boolean mayBeLogged;

  /**
   * @param first the place of the first event among the sensor's events of this sort
   */
  Batch(long first, List<Event> events) {
    this.first = first;
    this.events = events;
  }

  int sensor() {
    return events.getFirst().sensor();
  }

  boolean isVerdicts() {
    return events.getFirst().entry().kind().isVerdict();
  }

  boolean isPrompt(long nowMillis) {
    return !failed && nowMillis - events.getFirst().atMillis() <= Setback.PROMPT_MILLIS;
  }

  Setback setback(Fate fate, long atMillis) {
    return new Setback(sensor(), isVerdicts(), first, events.size(), fate, atMillis);
  }

  /** Written by hand, for the driver's sake: no field has a character to escape. */
  CharSequence json() {
    var json = new StringBuilder(96 * events.size());
    for (Event event : events) {
      Entry entry = event.entry();
      json.append(json.isEmpty() ? '[' : ',').append("{\"prefix\":\"").append(entry.prefix());
      if (entry.kind().isVerdict()) {
        json.append("\",\"stance\":\"").append(entry.kind() == Kind.ATTACK ? "attack" : "clear");
        json.append("\",\"category\":\"").append(CATEGORIES.get(entry.category().ordinal()));
        json.append("\",\"confidence\":").append(entry.confidence() / 100.0).append('}');
      } else {
        json.append("\",\"outcome\":\"");
        json.append(entry.kind() == Kind.CONFIRM_ATTACK ? "attack" : "benign").append("\"}");
      }
    }
    return json.append(']');
  }
}
