package repmesh.lab.check.drive;

import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import repmesh.lab.check.history.CheckPrefixes;
import repmesh.lab.check.history.Recorder;
import repmesh.lab.check.history.Setup;
import repmesh.lab.cluster.Api;
import repmesh.lab.cluster.ClusterException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;

/** The mesh under check as its clients reach it, and the history that they write. */
record CheckedMesh(Setup setup, List<Api> apis, CheckPrefixes prefixes, Recorder history) {
  static final int NO_ANSWER = 0;

  Api.Reply get(int node, String path) {
    return reply(() -> apis.get(node).get(path));
  }

  Api.Reply post(int node, String path, String json, String key) {
    return reply(() -> apis.get(node).post(path, json, key));
  }

  /** The body, if the answer was 200. */
  Optional<JsonNode> read(int node, String path) {
    return Optional.of(get(node, path)).filter(reply -> reply.status() == 200).map(Api.Reply::body);
  }

  Api.Reply entries(int reader, int log, long fromSeq, int limit, boolean local) {
    String id = apis.get(log).id();
    return get(
        reader, "/v1/logs/%s?from=%d&limit=%d&local=%s".formatted(id, fromSeq, limit, local));
  }

  /** Whether the node is fresh and can write. */
  boolean isWell(int node) {
    return read(node, "/v1/status")
        .filter(status -> status.path("state").asString().equals("fresh"))
        .filter(status -> status.path("writable").asBoolean())
        .isPresent();
  }

  int size() {
    return apis.size();
  }

  long nowMillis() {
    return history.nowMillis();
  }

  private static Api.Reply reply(Supplier<Api.Reply> request) {
    try {
      return request.get();
    } catch (ClusterException e) {
      if (Thread.currentThread().isInterrupted()) {
        throw e;
      }
      return new Api.Reply(NO_ANSWER, MissingNode.getInstance());
    }
  }
}
