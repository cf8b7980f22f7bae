package repmesh.node.http;

import java.util.Map;
import java.util.function.Consumer;
import tools.jackson.core.JsonGenerator;

/** What a request is answered with. */
public sealed interface Answer {
  String JSON = "application/json";

  record Whole(int status, String contentType, Map<String, String> headers, byte[] body)
      implements Answer {}

  /** A 200 whose body is made only as fast as the client takes it. */
  record Streamed(String contentType, Map<String, String> headers, Source source)
      implements Answer {}

  static Answer ok(String contentType, byte[] body) {
    return new Whole(200, contentType, Map.of(), body);
  }

  static Answer object(Consumer<JsonGenerator> fields) {
    return ok(JSON, Json.object(fields));
  }
}
