package repmesh.sensor.report;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.URLEncoder;
import java.net.http.HttpResponse;
import java.time.Instant;
import repmesh.core.log.entry.Prefix;
import repmesh.sensor.detect.EndedBlocks;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.ObjectReader;
import tools.jackson.databind.json.JsonMapper;

/** Follows the node's list of certified clears. For one thread. */
final class ClearDates {
  /** The list can have a million rows, so it is read a row at a time. */
  private static final ObjectReader ROWS =
      JsonMapper.shared().reader().without(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);

  private final NodeApi node;
  private final EndedBlocks ends;
  private String position = "";

  ClearDates(NodeApi node, EndedBlocks ends) {
    this.node = node;
    this.ends = ends;
  }

  /** Reads what is new, if the node has come to another position. An earlier release has none. */
  void catchUp(String newest, long meshMillis) throws IOException, InterruptedException {
    if (newest.isEmpty() || newest.equals(position)) {
      return;
    }
    Instant since = Instant.ofEpochMilli(meshMillis - EndedBlocks.KEPT_MILLIS);
    String path = "/v1/clears?since=" + since + "&after=" + URLEncoder.encode(position, UTF_8);
    HttpResponse<String> answer = node.send(node.request(path).build());
    if (answer.statusCode() != 200) {
      throw new IOException("the node answered " + answer.statusCode());
    }
    try (JsonParser in = ROWS.createParser(answer.body())) {
      for (JsonToken token = in.nextToken(); token != null; token = in.nextToken()) {
        if (token == JsonToken.START_ARRAY && "clears".equals(in.currentName())) {
          readRows(in);
        }
      }
    }
    position = newest;
  }

  private void readRows(JsonParser in) {
    while (in.nextToken() == JsonToken.START_OBJECT) {
      JsonNode row = ROWS.readTree(in);
      ends.lifted(
          Prefix.parse(row.required("prefix").asString()),
          Instant.parse(row.required("time").asString()).toEpochMilli());
    }
  }
}
