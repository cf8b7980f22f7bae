package repmesh.sensor.listen;

import java.io.IOException;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import repmesh.sensor.read.Flow;
import repmesh.sensor.read.Sighting;

/** Decodes what a receiver takes, and tells the operator what is lost. For one thread. */
public final class Collector {
  private static final Duration BETWEEN_NOTES = Duration.ofMinutes(1);

  private final Receiver receiver;
  private final ExportDecoder decoder;
  private final Consumer<String> notes;
  private long oldRecords;
  private long timelyRecords;

  /** Whether the last sighting was too old. */
  private boolean isBehind;

  private Losses noted = Losses.NONE;
  private long notedNanos = System.nanoTime() - BETWEEN_NOTES.toNanos();

  public Collector(Receiver receiver, ExportDecoder decoder, Consumer<String> notes) {
    this.receiver = receiver;
    this.decoder = decoder;
    this.notes = notes;
  }

  /**
   * Gives {@code out} what has come, or what comes first in that time. Flows that ended before
   * {@code sinceMillis} go to {@code old}.
   */
  public void poll(
      Duration patience, LongSupplier sinceMillis, Consumer<Sighting> out, Consumer<Sighting> old)
      throws IOException, InterruptedException {
    for (Datagram datagram : receiver.poll(patience)) {
      long oldestMillis = sinceMillis.getAsLong();
      long before = decoder.records();
      decoder.decode(
          datagram,
          sighting -> {
            boolean isOld = sighting.atMillis() < oldestMillis;
            if (isOld && sighting instanceof Flow && oldRecords++ == 0) {
              notes.accept(
                  datagram.exporter()
                      + ": flows that ended over 10 minutes ago are passed over; check its timeouts");
            }
            isBehind = isOld;
            (isOld ? old : out).accept(sighting);
          });
      timelyRecords += isBehind ? 0 : decoder.records() - before;
    }
    if (System.nanoTime() - notedNanos >= BETWEEN_NOTES.toNanos()) {
      noteLosses();
    }
  }

  public long records() {
    return decoder.records();
  }

  public long timelyRecords() {
    return timelyRecords;
  }

  public long oldRecords() {
    return oldRecords;
  }

  public Losses losses() {
    return decoder.losses(receiver.unlisted(), receiver.overflowed());
  }

  private void noteLosses() {
    Losses losses = losses();
    if (losses.equals(noted)) {
      return;
    }
    if (losses.unlisted() > noted.unlisted()) {
      notes.accept(receiver.lastUnlisted() + " sends here, and is not among --exporters");
    }
    notes.accept(losses.describe());
    noted = losses;
    notedNanos = System.nanoTime();
  }
}
