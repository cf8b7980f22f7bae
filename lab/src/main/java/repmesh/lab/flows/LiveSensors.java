package repmesh.lab.flows;

import java.io.IOException;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import repmesh.lab.cluster.ClusterException;
import repmesh.lab.cluster.Member;
import repmesh.sensor.Figures;
import repmesh.sensor.RecordSource;
import repmesh.sensor.SensorPipeline;
import repmesh.sensor.detect.Networks;
import repmesh.sensor.follow.LineSource;
import repmesh.sensor.read.Format;
import repmesh.sensor.report.DurableOutbox;
import repmesh.sensor.report.NodeApi;

/**
 * A real sensor for each of some nodes, following a file of flow summaries. They are threads of
 * this process, which spares a JVM for each.
 */
public final class LiveSensors implements AutoCloseable {
  private record Running(Path log, SensorPipeline sensor, Future<Figures> figures) {}

  private final List<Running> sensors = new ArrayList<>();

  /** Sensor {@code i} is that of {@code members.get(i)}. Their files are made in the folder. */
  public LiveSensors(List<Member> members, Path folder, boolean takeSecondLook) {
    HttpClient http = NodeApi.plainHttp();
    try {
      Files.createDirectories(folder);
      for (Member member : members) {
        var node = new NodeApi(member.api(), member.token(), http);
        sensors.add(start(node, folder.resolve(member.name() + ".csv"), takeSecondLook));
      }
    } catch (IOException e) {
      close();
      throw new ClusterException("start the sensors", e);
    }
  }

  /** Appends the visit's flows to its sensor's log, as of now. */
  public void show(Visit visit) {
    String lines =
        visit.flows(System.currentTimeMillis()).stream()
            .map(flow -> FlowText.line(Format.FLOWS, flow))
            .collect(Collectors.joining());
    try {
      Files.writeString(sensors.get(visit.sensor()).log(), lines, StandardOpenOption.APPEND);
    } catch (IOException e) {
      throw new ClusterException("write flow summaries", e);
    }
  }

  /** Stops them, and tells what each did. */
  List<Figures> stop() {
    sensors.forEach(running -> running.sensor().stop());
    var all = new ArrayList<Figures>();
    for (Running running : sensors) {
      try {
        all.add(running.figures().get());
      } catch (ExecutionException e) {
        throw new ClusterException("a sensor failed: " + e.getCause());
      } catch (InterruptedException _) {
        throw ClusterException.interrupted();
      }
    }
    return all;
  }

  @Override
  public void close() {
    stop();
  }

  private static Running start(NodeApi node, Path log, boolean takeSecondLook) throws IOException {
    Files.writeString(log, FlowText.header(Format.FLOWS));
    Consumer<String> notes = note -> System.err.println(log.getFileName() + ": " + note);
    var outbox = new DurableOutbox(node, Path.of(log + ".state"), notes);
    var sensor = new SensorPipeline(Networks.usual(), outbox, notes);
    var run =
        new FutureTask<>(() -> {
          try (outbox) {
            return sensor.run(
                new RecordSource.Log(Format.FLOWS, LineSource.open(log, true, null)),
                node,
                takeSecondLook);
          }
        });
    Thread.ofPlatform().daemon().start(run);
    return new Running(log, sensor, run);
  }
}
