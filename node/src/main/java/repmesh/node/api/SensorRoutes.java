package repmesh.node.api;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import repmesh.core.roster.Key;
import repmesh.core.status.HostHealth;
import repmesh.node.http.Answer;
import repmesh.node.http.Fields;
import repmesh.node.http.Json;
import repmesh.node.http.Problem;
import repmesh.node.http.Request;
import repmesh.node.http.Route;
import repmesh.node.monitor.SensorState;
import repmesh.node.monitor.SensorTable;
import tools.jackson.core.JsonGenerator;

/** Hears that this node's sensors are alive, and tells the status and the metrics of them. */
record SensorRoutes(SensorTable sensors, CompletableFuture<Key> reporter) {
  List<Route> routes() {
    return List.of(
        Route.post("/v1/sensors", this::called), Route.delete("/v1/sensors/{name}", this::forget));
  }

  void writeStatus(JsonGenerator out) {
    out.writeArrayPropertyStart("sensors");
    sensors
        .ages()
        .forEach((name, ages) -> {
          out.writeStartObject();
          out.writeStringProperty("name", name);
          write(ages, out);
          out.writeEndObject();
        });
    out.writeEndArray();
  }

  void putGauges(Exposition out) {
    Map<String, HostHealth.SensorAges> all = sensors.ages();
    out.put("sensors", all.size());
    all.forEach((name, ages) -> {
      out.put("sensor_silent_seconds", "sensor", name, (double) ages.silentSeconds());
      out.put("sensor_idle_seconds", "sensor", name, (double) ages.idleSeconds());
    });
  }

  static void write(HostHealth.@Nullable SensorAges ages, JsonGenerator out) {
    out.writeStringProperty("state", Json.word(SensorState.of(ages)));
    if (ages != null) {
      out.writeNumberProperty("silent_seconds", ages.silentSeconds());
      out.writeNumberProperty("idle_seconds", ages.idleSeconds());
    }
  }

  private CompletableFuture<Answer> called(Request request) {
    Fields fields = Fields.of(request.body(), List.of("name", "records"));
    String name = fields.parsed("name", SensorTable::checkedName);
    double records = fields.number("records");
    if (records < 0 || records != Math.rint(records)) {
      throw Problem.badField("records", "must be a whole number from 0 up");
    }
    if (!sensors.called(name, (long) records)) {
      throw new Problem(
          409, "This node knows too many sensors. Run: repmesh status --forget-sensor NAME");
    }
    return reporter.thenApply(key ->
        Answer.object(out -> {
          out.writeStringProperty("reporter", key.toString());
          writeStatus(out);
        }));
  }

  private CompletableFuture<Answer> forget(Request request) {
    if (!sensors.forget(request.subject())) {
      throw Problem.badField("name", "is that of no sensor in /v1/status");
    }
    return CompletableFuture.completedFuture(Answer.object(this::writeStatus));
  }
}
