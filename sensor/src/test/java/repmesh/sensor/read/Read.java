package repmesh.sensor.read;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import repmesh.core.log.entry.Prefix;

/** What a reader makes of a text. */
record Read(List<Sighting> sightings, List<String> faults) {
  static final Prefix HOME = Prefix.parse("203.0.113.0/24");
  static final Prefix OUTSIDER = Prefix.parse("198.51.100.7/32");
  static final Prefix SERVER = Prefix.parse("203.0.113.5/32");

  static Read of(Format format, String text) {
    LogReader reader =
        format == Format.NFDUMP
            ? new NfdumpReader(ZoneOffset.UTC, new RouterFlows(Sampling.UNSTATED, _ -> {}), _ -> {})
            : format.reader(HOME::contains);
    var read = new Read(new ArrayList<>(), new ArrayList<>());
    for (String line : text.lines().toList()) {
      try {
        reader.read(line, read.sightings::add);
      } catch (BadLine e) {
        read.faults.add(String.valueOf(e.getMessage()));
      }
    }
    return read;
  }

  static long millis(String time) {
    return Instant.parse(time).toEpochMilli();
  }

  List<Flow> flows() {
    assertThat(faults).isEmpty();
    return sightings.stream()
        .filter(it -> !(it instanceof HalfSession))
        .map(Flow.class::cast)
        .toList();
  }

  List<Alert> alerts() {
    assertThat(faults).isEmpty();
    return sightings.stream().map(Alert.class::cast).toList();
  }

  /** That of the one flow, or "nothing". */
  String fate() {
    return flows().isEmpty() ? "nothing" : flows().getFirst().fate().name();
  }
}
