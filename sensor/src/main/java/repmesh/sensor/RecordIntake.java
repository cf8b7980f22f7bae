package repmesh.sensor;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import repmesh.core.log.entry.Entry;
import repmesh.sensor.detect.Detectors;
import repmesh.sensor.detect.Networks;
import repmesh.sensor.follow.Bookmark;
import repmesh.sensor.follow.Lines;
import repmesh.sensor.read.BadLine;
import repmesh.sensor.read.Format;
import repmesh.sensor.read.LogReader;
import repmesh.sensor.read.Sighting;

/** Takes lines through a reader to the detectors, and keeps count of what could not be used. */
final class RecordIntake {
  /** Past this many, only a few bad lines are reported. */
  private static final int EVERY_BAD_LINE = 100;

  private static final int ONE_BAD_LINE_IN = 10_000;

  /** As lines are decoded, a character to a byte. */
  private static final String BYTE_ORDER_MARK = new String("\uFEFF".getBytes(UTF_8), ISO_8859_1);

  private final Detectors detectors;
  private final Consumer<String> notes;
  private final Caveats caveats;
  private final Supplier<LogReader> newReader;

  /** One for all files: a writer whose file is rotated need not write its header again. */
  private final LogReader reader;

  /** The header at the bookmark, until the replay is over. That may pass by an older one. */
  private @Nullable String savedHeader;

  private final RepeatedRecords repeats = new RepeatedRecords();
  private long lastNumber;
  private long records;
  private long timelyRecords;

  /** Whether the last sighting was too old. */
  private boolean isBehind;

  private long badLines;
  private long oldRecords;

  RecordIntake(
      Format format, int sampling, Networks networks, Detectors detectors, Consumer<String> notes) {
    this.detectors = detectors;
    this.notes = notes;
    newReader = () -> format.reader(networks.home()::covers);
    caveats = new Caveats(notes);
    reader = format.reader(networks.home()::covers, networks.knowsProxies(), sampling, caveats);
  }

  /** Takes the columns from where an earlier run stopped. */
  void resume(@Nullable Bookmark from) {
    if (from != null) {
      repeats.resume(from);
    }
    savedHeader = from == null ? null : from.header();
    if (savedHeader != null) {
      readHeader(savedHeader);
    }
  }

  /** Where to resume after the lines that were read last. */
  @Nullable Bookmark bookmarkAfter(Lines lines) {
    Bookmark after = lines.after();
    return after == null ? null : after.withHeader(reader.header()).withExtent(repeats.extent());
  }

  /**
   * Returns the entries that the lines give, passing over records from before {@code sinceMillis}.
   */
  List<Entry> read(Lines lines, long sinceMillis) throws IOException {
    if (savedHeader != null && !lines.isReplay()) {
      readHeader(savedHeader);
      savedHeader = null;
    }
    int counted = lines.isReplay() ? 0 : 1;
    Consumer<Sighting> out =
        sighting -> {
          if (!lines.isReplay()) {
            repeats.saw(sighting.atMillis());
          }
          isBehind = sighting.atMillis() < sinceMillis;
          if (isBehind) {
            oldRecords += counted;
            detectors.seeOld(sighting);
          } else if (lines.isReplay() || repeats.isRepeat()) {
            detectors.seeAgain(sighting);
          } else {
            detectors.see(sighting);
          }
        };
    List<String> texts = withCarried(lines);
    long number = lines.firstNumber() + lines.texts().size() - texts.size();
    for (String line : texts) {
      String fault = null;
      // As it stands in the file, whatever was carried to it.
      String own =
          lines.isReplay() || number < lines.firstNumber()
              ? null
              : lines.texts().get((int) (number - lines.firstNumber()));
      if (own != null && repeats.atLine(number, own, reader.isInsideRecord())) {
        notes.accept(
            "the log begins as it did before, so the records that were read then are not posted again");
      }
      if (number == 1) {
        requireLines(line);
      }
      if (line.length() >= Lines.MAX_CHARS) {
        fault = "it is over a MiB long";
      } else if (!line.isBlank()) {
        try {
          detectors.atLine(number, line);
          boolean isRecord = reader.read(withoutMark(line), out);
          records += isRecord ? counted : 0;
          timelyRecords += isRecord && !isBehind ? counted : 0;
          if (isRecord && own != null) {
            repeats.wasRecord();
          }
        } catch (BadLine e) {
          fault = e.getMessage();
          // One in the middle of a log must not stop the sensor at every start.
          if (e.isHeader() && records == 0 && !lines.isReplay()) {
            throw new IOException("line %d: %s".formatted(number, fault), e);
          }
        }
      }
      if (fault != null && !lines.isReplay()) {
        complain(Math.max(1, number), fault);
      }
      number++;
    }
    lastNumber = number - 1;
    if (oldRecords > 0) {
      caveats.accept(
          "records over 10 minutes old are passed over; if they are new, check their clock and time zone");
    }
    return detectors.conclude();
  }

  /** No more lines will come. */
  void finish() {
    if (reader.isInsideRecord()) {
      complain(lastNumber, "the log ends inside a record; is a quote or a brace left open?");
    }
  }

  private static void requireLines(String first) throws IOException {
    if (first.startsWith("\u00ff\u00fe") || first.startsWith("\u00fe\u00ff")) {
      throw new IOException(
          "the log is UTF-16; save it as UTF-8, or pipe it through iconv -f UTF-16 -t UTF-8");
    }
    if (first.strip().indexOf('\r') >= 0 && first.lines().count() > 2) {
      throw new IOException("the log's lines end in a bare CR; pipe it through tr '\\r' '\\n'");
    }
  }

  long records() {
    return records;
  }

  long timelyRecords() {
    return timelyRecords;
  }

  long badLines() {
    return badLines;
  }

  long oldRecords() {
    return oldRecords;
  }

  /**
   * A line that a rotation cut is put together, or dropped if bytes may be lost in between. Its
   * rest could name another address, alone or after the start of another line.
   */
  private List<String> withCarried(Lines lines) {
    String start = lines.carried();
    if (start == null
        || lines.texts().isEmpty()
        || (start.equals(Lines.POSSIBLE_GAP) && !reader.mayHideACut())) {
      return lines.texts();
    }
    var texts = new ArrayList<>(lines.texts());
    String first = withoutMark(texts.getFirst());
    if (start.startsWith(Lines.GAP)) {
      if (!isHeader(first)) {
        texts.set(0, "");
        if (!lines.isReplay()) {
          complain(1, "a rotation cut it, or may have, and a part may be lost");
        }
      }
      return texts;
    }
    boolean areTwo =
        first.equals(reader.header())
            || (!reader.mayEndInFreeText() && isWhole(start) && isWhole(first));
    texts.addFirst(areTwo ? start : start + texts.removeFirst());
    return texts;
  }

  /** The free text at the end of a record could pass for a new header. */
  private boolean isHeader(String line) {
    if (reader.mayEndInFreeText()) {
      return line.equals(reader.header());
    }
    try {
      LogReader trial = trialReader();
      return !trial.read(line, _ -> {}) && (line.equals(trial.header()) || line.startsWith("#"));
    } catch (BadLine _) {
      return false;
    }
  }

  /** A reader for lines that may not count, since a line can change the columns. */
  private LogReader trialReader() {
    LogReader trial = newReader.get();
    String header = reader.header();
    if (header != null) {
      trial.read(header, _ -> {});
    }
    return trial;
  }

  private boolean isWhole(String line) {
    try {
      LogReader trial = trialReader();
      return trial.read(line, _ -> {}) || line.equals(trial.header()) || line.startsWith("#");
    } catch (BadLine _) {
      return false;
    }
  }

  private void readHeader(String line) {
    try {
      reader.read(line, _ -> {});
    } catch (BadLine _) {
      // The earlier run read another format.
    }
  }

  private static String withoutMark(String line) {
    return line.startsWith(BYTE_ORDER_MARK) ? line.substring(BYTE_ORDER_MARK.length()) : line;
  }

  private void complain(long number, String fault) {
    badLines++;
    if (badLines <= EVERY_BAD_LINE) {
      notes.accept("line %d is skipped: %s".formatted(number, fault));
    } else if (badLines == EVERY_BAD_LINE + 1 || badLines % ONE_BAD_LINE_IN == 0) {
      notes.accept(
          "line %d is skipped: %s. That makes %d, and most are now only counted"
              .formatted(number, fault, badLines));
    }
  }
}
