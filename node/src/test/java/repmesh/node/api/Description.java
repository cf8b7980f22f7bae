package repmesh.node.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.networknt.schema.SchemaRegistry;
import com.networknt.schema.SchemaRegistryConfig;
import com.networknt.schema.SpecificationVersion;
import java.util.Locale;
import java.util.Set;
import java.util.TreeSet;
import repmesh.node.http.RawClient.Reply;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** Holds real requests and answers to what the OpenAPI document says of them. */
final class Description {
  private static final SchemaRegistry SCHEMAS =
      SchemaRegistry.withDefaultDialect(
          SpecificationVersion.DRAFT_2020_12,
          registry ->
              registry.schemaRegistryConfig(
                  SchemaRegistryConfig.builder().formatAssertionsEnabled(true).build()));

  private final JsonNode document;

  Description(JsonNode document) {
    this.document = document;
  }

  /** Such as {@code GET /v1/blocks}. */
  Set<String> operations() {
    var all = new TreeSet<String>();
    for (var path : document.get("paths").properties()) {
      for (String method : path.getValue().propertyNames()) {
        all.add(method.toUpperCase(Locale.ROOT) + " " + path.getKey());
      }
    }
    return all;
  }

  boolean needsToken(String method, String path) {
    JsonNode security = operation(method, path).path("security");
    return security.isMissingNode() || security.findValue("token") != null;
  }

  void check(String method, String target, String body, Reply reply) {
    JsonNode operation = operation(method, target.split("\\?", 2)[0]);
    JsonNode response = resolve(operation.path("responses").path("" + reply.status()));
    String type = reply.header("Content-Type").split(";", 2)[0];
    assertThat(response.path("content").propertyNames())
        .as("the documented types of %s %s: %s", method, target, reply)
        .contains(type);
    assertThat(response.path("headers").propertyNames()).allMatch(reply.headers()::containsKey);
    if (type.endsWith("json") && !method.equals("HEAD")) {
      check(response.path("content").path(type).path("schema"), reply.json());
    }
    if (reply.status() == 200 && !body.isEmpty()) {
      check(
          operation.at("/requestBody/content/application~1json/schema"),
          JsonMapper.shared().readTree(body));
    }
  }

  void checkEvent(JsonNode data) {
    check(document.at("/components/schemas/Event"), data);
  }

  private void check(JsonNode schema, JsonNode value) {
    String whole =
        ((ObjectNode) schema.deepCopy())
            .set("$defs", document.at("/components/schemas"))
            .toString()
            .replace("#/components/schemas/", "#/$defs/");
    assertThat(SCHEMAS.getSchema(whole).validate(value)).as("%s", value).isEmpty();
  }

  private JsonNode operation(String method, String path) {
    for (var documented : document.get("paths").properties()) {
      if (path.matches(documented.getKey().replaceAll("\\{.*}", ".*"))) {
        return documented.getValue().path(method.toLowerCase(Locale.ROOT));
      }
    }
    throw new AssertionError(path + " is not documented");
  }

  private JsonNode resolve(JsonNode node) {
    return node.has("$ref") ? document.at(node.get("$ref").asString().substring(1)) : node;
  }
}
