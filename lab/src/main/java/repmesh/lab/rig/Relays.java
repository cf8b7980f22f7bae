package repmesh.lab.rig;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import repmesh.core.gossip.Followers;
import repmesh.core.host.Disk;
import repmesh.core.log.Bulletin;
import repmesh.core.wire.Message.Follow;

/** The real node's subscriptions. Each seat that it follows through bundles by the core's rule. */
final class Relays {
  private final Cast cast;
  private final Strand wire;
  private final Disk disk;
  private final CellStreams streams;
  private final Map<Line, Source> sources = new HashMap<>();

  /** By log, those whom the node has asked for it. */
  private final List<List<Source>> asked;

  private final class Source {
    final Line line;
    final Followers followers;
    boolean flushIsDue;

    Source(Line line) {
      this.line = line;
      followers = new Followers(cast.self(line.seat, line, disk, cast.random()));
    }

    void relay(Bulletin bulletin) {
      followers.relay(bulletin, line.seat);
      if (!flushIsDue) {
        flush();
      }
    }

    void flush() {
      long dueMillis = followers.flush();
      flushIsDue = dueMillis != Long.MAX_VALUE;
      if (flushIsDue) {
        wire.after(dueMillis - cast.clock.uptimeMillis(), this::flush);
      } else {
        streams.bundled(line.seat);
      }
    }
  }

  Relays(Cast cast, Strand wire, Disk disk, CellStreams streams) {
    this.streams = streams;
    this.cast = cast;
    this.wire = wire;
    this.disk = disk;
    asked = Stream.<List<Source>>generate(ArrayList::new).limit(cast.seats()).toList();
  }

  void follow(Line line, Follow follow) {
    sources.keySet().removeIf(other -> !other.isUp());
    Source source = sources.computeIfAbsent(line, Source::new);
    source.followers.follow(cast.node, follow);
    for (int log : follow.reporters()) {
      asked.get(log).remove(source);
      if (follow.on()) {
        asked.get(log).add(source);
      }
    }
  }

  void sealed(Bulletin bulletin) {
    int log = bulletin.header().reporter();
    asked.get(log).removeIf(source -> !source.line.isUp());
    for (Source source : asked.get(log)) {
      long hearingMillis = cast.hearingMillis(source.line.seat, log);
      if (hearingMillis < Collusion.WITHHOLD_MILLIS) {
        wire.after(hearingMillis, () -> source.relay(bulletin));
      }
    }
  }
}
