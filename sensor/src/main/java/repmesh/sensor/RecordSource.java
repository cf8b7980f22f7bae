package repmesh.sensor;

import repmesh.sensor.follow.LineSource;
import repmesh.sensor.listen.Receiver;
import repmesh.sensor.read.Format;
import repmesh.sensor.read.Sampling;

/** Where a sensor's records come from. {@code sampling} is a rate, or {@link Sampling#UNSTATED}. */
public sealed interface RecordSource {
  int sampling();

  /** The sensor closes the feed. */
  record Log(Format format, LineSource feed, int sampling) implements RecordSource {
    public Log(Format format, LineSource feed) {
      this(format, feed, Sampling.UNSTATED);
    }
  }

  /** Whoever opened the receiver closes it. A rate that an exporter states goes first. */
  record Routers(Receiver receiver, int sampling) implements RecordSource {}
}
