package repmesh.node.api;

import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToLongFunction;
import repmesh.core.decision.state.State;
import repmesh.node.http.Answer;
import repmesh.node.http.Fields;
import repmesh.node.http.Json;
import repmesh.node.http.Request;
import repmesh.node.http.Route;
import repmesh.node.monitor.Group;
import repmesh.node.monitor.History.Point;
import repmesh.node.monitor.History.Span;
import repmesh.node.monitor.Survey;
import tools.jackson.core.JsonGenerator;

/** How the mesh looks from this node, now and over the last day. Neither asks the core. */
final class MeshRoutes {
  private static final Map<String, Span> SPANS = Json.words(Span.values());

  private final Surveyor surveyor;
  private final Events events;

  private interface Measure {
    double of(Point point, int site);
  }

  MeshRoutes(Surveyor surveyor, Events events) {
    this.surveyor = surveyor;
    this.events = events;
  }

  List<Route> routes() {
    return List.of(
        Route.get(
            "/v1/mesh",
            _ -> surveyor.latest().thenApply(survey -> Answer.object(out -> write(survey, out)))),
        Route.get("/v1/mesh/history", this::history));
  }

  private void write(Survey survey, JsonGenerator out) {
    Events.Census census = events.census();
    out.writeStringProperty("mesh", survey.roll().mesh());
    out.writeStringProperty("at", Instant.ofEpochMilli(survey.atMillis()).toString());
    out.writeStringProperty("state", Json.word(census.condition()));
    out.writeNumberProperty("blocks", census.prefixesIn(State.BLOCK));
    out.writeNumberProperty("watched", census.prefixesIn(State.WATCH));
    out.writeNumberProperty("local", census.prefixesIn(State.LOCAL));
    out.writeNumberProperty("limited", census.prefixesIn(State.LIMIT));
    out.writeNumberProperty("early", census.prefixesIn(State.EARLY));
    out.writeNumberProperty("paused", census.prefixesIn(State.PAUSED));
    out.writeNumberProperty("core_wait_ms", surveyor.coreWaitMillis());
    write(survey.all(), out);
    out.writeArrayPropertyStart("sites");
    survey
        .sites()
        .forEach((name, site) -> {
          out.writeStartObject();
          out.writeStringProperty("site", name);
          write(site, out);
          out.writeEndObject();
        });
    out.writeEndArray();
  }

  private static void write(Group group, JsonGenerator out) {
    out.writeNumberProperty("seats", group.seats());
    out.writeNumberProperty("heard", group.heard());
    out.writeNumberProperty("discredited", group.discredited());
    out.writeNumberProperty("credibility", group.credibility());
    out.writeNumberProperty("lowest", group.lowest());
    out.writeNumberProperty("share", group.share());
    out.writeNumberProperty("heard_credibility", group.heardCredibility());
    if (group.newsAgeMillis() == Long.MAX_VALUE) {
      out.writeNullProperty("news_age_ms");
    } else {
      out.writeNumberProperty("news_age_ms", group.newsAgeMillis());
    }
  }

  private CompletableFuture<Answer> history(Request request) {
    String span = Objects.requireNonNullElse(request.parameter("span"), Json.word(Span.HOUR));
    List<Point> points = surveyor.history().points(Fields.oneOf("span", span, SPANS));
    return CompletableFuture.completedFuture(Answer.object(out -> write(points, out)));
  }

  /** In columns, as charts take them. */
  private static void write(List<Point> points, JsonGenerator out) {
    writeColumn("at_ms", points, Point::atMillis, out);
    writeColumn("blocks", points, Point::blocks, out);
    writeColumn("watched", points, Point::watched, out);
    writeColumn("heard", points, Point::heard, out);
    writeColumn("news_items", points, Point::newsItems, out);
    out.writeArrayPropertyStart("credibility");
    points.forEach(point -> out.writeNumber(point.credibility()));
    out.writeEndArray();
    out.writeArrayPropertyStart("sites");
    for (String site : points.isEmpty() ? List.<String>of() : points.getLast().sites()) {
      int[] places = points.stream().mapToInt(point -> point.sites().indexOf(site)).toArray();
      out.writeStartObject();
      out.writeStringProperty("site", site);
      writeColumn("credibility", points, places, Point::mean, out);
      writeColumn("lowest", points, places, Point::lowest, out);
      out.writeEndObject();
    }
    out.writeEndArray();
  }

  private static void writeColumn(
      String name, List<Point> points, ToLongFunction<Point> value, JsonGenerator out) {
    out.writeArrayPropertyStart(name);
    points.forEach(point -> out.writeNumber(value.applyAsLong(point)));
    out.writeEndArray();
  }

  private static void writeColumn(
      String name, List<Point> points, int[] places, Measure measure, JsonGenerator out) {
    out.writeArrayPropertyStart(name);
    for (int i = 0; i < places.length; i++) {
      if (places[i] < 0) {
        out.writeNull();
      } else {
        out.writeNumber(measure.of(points.get(i), places[i]));
      }
    }
    out.writeEndArray();
  }
}
