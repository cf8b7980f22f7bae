package repmesh.lab.traffic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Prefix;

class TraceFolderTest {
  private static final String EVENTS = "at_ms,kind,prefix,category,confidence\n";

  @TempDir Path folder;

  @Test
  void aGeneratedTraceReadsBackAsItWasWritten() throws IOException {
    var written =
        new Generator(new Workload(BenchScenario.CRASH_AT_PEAK, 10, 3, 8, 1, 20, 1, 0.1, 1, 0));

    TraceWriter.write(written, folder);
    Trace read = TraceFolder.read(folder);

    assertThat(read.sensors()).isEqualTo(written.sensors());
    assertThat(read.faults()).isEqualTo(written.faults()).isNotEmpty();
    for (Sensor sensor : written.sensors()) {
      assertThat(eventsOf(read, sensor.number())).isEqualTo(eventsOf(written, sensor.number()));
    }
  }

  @Test
  void aTraceFromElsewhereMayBeSparseAndOutOfOrder() throws IOException {
    write("sensors.csv", "sensor,site,role\r\n0,0,honest\r\n1,1,on-off\r\n2,1,honest\r\n");
    write(
        "events/1.csv",
        EVENTS + "90,confirm-benign,2001:DB8::/32,,\n\n5,attack,198.51.100.0/24,c2,0.8\n");
    write("faults.csv", "at_ms,action,targets,duration_ms\n7,restore-old-disk,site:1 0,100\n");

    Trace trace = TraceFolder.read(folder);

    assertThat(eventsOf(trace, 1).stream().map(Event::atMillis)).containsExactly(5L, 90L);
    assertThat(eventsOf(trace, 1).getLast())
        .isEqualTo(
            new Event(90, 1, Entry.confirmation(Prefix.parse("2001:db8::/32"), false), Label.NONE));
    assertThat(trace.faults())
        .containsExactly(new Fault(7, Fault.Action.RESTORE_OLD_DISK, List.of(1, 2, 0), 100));
  }

  @Test
  void aBadCellIsNamed() throws IOException {
    write("sensors.csv", "sensor,site,role\n0,0,honest\n");
    write("events/0.csv", EVENTS + "5,attack,198.51.100.0/24,scan,1\n6,attack,1.2.3.4/24,scan,1\n");

    assertThatThrownBy(() -> TraceFolder.read(folder))
        .hasMessageContainingAll("0.csv", "row 3", "prefix", "1.2.3.4/24");
  }

  private void write(String name, String text) throws IOException {
    Files.createDirectories(folder.resolve("events"));
    Files.writeString(folder.resolve(name), text);
  }

  private static List<Event> eventsOf(Trace trace, int sensor) {
    var events = new ArrayList<Event>();
    trace.events(number -> number == sensor).forEachRemaining(events::add);
    return events;
  }
}
