package repmesh.sensor.read;

import java.time.ZoneId;
import java.util.function.Predicate;
import repmesh.core.log.Prefix;

/** The logs that a sensor reads. */
public enum Format {
  EVE,
  ZEEK,
  NFDUMP,
  FLOWS;

  /** A reader for one file. An alert's attacker depends on which addresses are at home. */
  public LogReader reader(Predicate<Prefix> isHome) {
    return switch (this) {
      case EVE -> new EveReader(isHome);
      case ZEEK -> new ZeekReader();
      case NFDUMP -> new NfdumpReader(ZoneId.systemDefault());
      case FLOWS -> new FlowsReader();
    };
  }
}
