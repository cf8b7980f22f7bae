package repmesh.node.api;

import java.util.function.Consumer;
import repmesh.node.http.Answer;
import repmesh.node.http.Json;
import repmesh.node.http.Problem;
import tools.jackson.core.JsonGenerator;

/** How every route says that entries are no longer kept. */
final class Expired {
  private Expired() {}

  static Answer answer(String what, long beforeMillis, Consumer<JsonGenerator> members) {
    return new Problem(
            410,
            "%s have expired: logs are no longer kept from before %s."
                .formatted(what, Json.time(beforeMillis)))
        .toAnswer(members.andThen(out -> writeTime(beforeMillis, out)));
  }

  /** Nothing if the time is 0. */
  static void writeTime(long beforeMillis, JsonGenerator out) {
    if (beforeMillis > 0) {
      out.writeStringProperty("expired_before", Json.time(beforeMillis));
    }
  }
}
