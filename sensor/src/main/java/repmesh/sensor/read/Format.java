package repmesh.sensor.read;

import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import repmesh.core.log.entry.Prefix;

/** The logs that a sensor reads. */
public enum Format {
  EVE,
  ZEEK,
  NFDUMP,
  FLOWS;

  /** A reader for one file. An alert's attacker depends on which addresses are at home. */
  public LogReader reader(Predicate<Prefix> isHome) {
    return reader(isHome, false, Sampling.UNSTATED, _ -> {});
  }

  /** {@code caveats} hears what limits the use of this log, perhaps many times. */
  public LogReader reader(
      Predicate<Prefix> isHome, boolean knowsProxies, int sampling, Consumer<String> caveats) {
    var proxies = new Proxies(knowsProxies, caveats);
    return switch (this) {
      case EVE -> new EveReader(isHome, proxies, new EveFlows(sampling, caveats));
      case ZEEK -> new ZeekReader(new ZeekConnections(sampling, caveats), proxies);
      case NFDUMP ->
          new NfdumpReader(ZoneId.systemDefault(), new RouterFlows(sampling, caveats), caveats);
      case FLOWS -> new FlowsReader(sampling, caveats);
    };
  }

  /** The median time of the records, or the least long if there are none. */
  public long middleMillis(@Nullable String header, List<String> lines) {
    LogReader reader = reader(_ -> false);
    var times = new ArrayList<Long>();
    for (String line : Stream.concat(Stream.ofNullable(header), lines.stream()).toList()) {
      try {
        reader.read(line, sighting -> times.add(sighting.atMillis()));
      } catch (BadLine _) {
        // It is reported if the file is read.
      }
    }
    times.sort(null);
    return times.isEmpty() ? Long.MIN_VALUE : times.get(times.size() / 2);
  }
}
