package repmesh.sensor;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import repmesh.core.log.entry.Entry;
import repmesh.sensor.detect.Detectors;
import repmesh.sensor.detect.Networks;
import repmesh.sensor.follow.Bookmark;
import repmesh.sensor.follow.Lines;
import repmesh.sensor.listen.Collector;
import repmesh.sensor.listen.ExportDecoder;
import repmesh.sensor.listen.Losses;

/** A {@link RecordSource} that is being read. */
sealed interface Input extends AutoCloseable {
  /** What some records gave, and where to resume after them. */
  record Found(List<Entry> entries, @Nullable Bookmark after) {}

  /**
   * What has been read so far.
   *
   * @param timelyRecords leaves out old records, and those after one that show no time of their own
   */
  record Counts(long records, long timelyRecords, long badLines, long oldRecords, Losses losses) {}

  static Input open(
      RecordSource source,
      Networks networks,
      Detectors detectors,
      @Nullable Bookmark from,
      Consumer<String> notes) {
    return switch (source) {
      case RecordSource.Log log -> {
        var intake = new RecordIntake(log.format(), log.sampling(), networks, detectors, notes);
        intake.resume(from);
        yield new FromLog(new ReadAhead(log.feed()), intake);
      }
      case RecordSource.Routers routers -> {
        var decoder =
            new ExportDecoder(routers.sampling(), networks.publicHome(), new Caveats(notes));
        yield new FromRouters(new Collector(routers.receiver(), decoder, notes), detectors);
      }
    };
  }

  /**
   * Null if nothing comes in that time. Records from before {@code sinceMillis} do not count. That
   * is asked after the wait, which a pause can make long.
   */
  @Nullable Found poll(Duration patience, LongSupplier sinceMillis)
      throws IOException, InterruptedException;

  boolean isAtEnd();

  Counts counts();

  @Override
  void close();

  record FromLog(ReadAhead feed, RecordIntake intake) implements Input {
    @Override
    public @Nullable Found poll(Duration patience, LongSupplier sinceMillis)
        throws IOException, InterruptedException {
      Lines lines = feed.poll(patience);
      if (feed.isAtEnd()) {
        intake.finish();
      }
      return lines == null
          ? null
          : new Found(intake.read(lines, sinceMillis.getAsLong()), intake.bookmarkAfter(lines));
    }

    @Override
    public boolean isAtEnd() {
      return feed.isAtEnd();
    }

    @Override
    public Counts counts() {
      return new Counts(
          intake.records(),
          intake.timelyRecords(),
          intake.badLines(),
          intake.oldRecords(),
          Losses.NONE);
    }

    @Override
    public void close() {
      feed.close();
    }
  }

  record FromRouters(Collector collector, Detectors detectors) implements Input {
    @Override
    public @Nullable Found poll(Duration patience, LongSupplier sinceMillis)
        throws IOException, InterruptedException {
      collector.poll(patience, sinceMillis, detectors::see, detectors::seeOld);
      List<Entry> entries = detectors.conclude();
      return entries.isEmpty() ? null : new Found(entries, null);
    }

    @Override
    public boolean isAtEnd() {
      return false;
    }

    @Override
    public Counts counts() {
      return new Counts(
          collector.records(),
          collector.timelyRecords(),
          0,
          collector.oldRecords(),
          collector.losses());
    }

    @Override
    public void close() {}
  }
}
