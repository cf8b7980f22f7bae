package repmesh.lab.evidence;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.log.Entry;
import repmesh.lab.traffic.Event;
import repmesh.lab.traffic.Generator;
import repmesh.lab.traffic.Scenario;
import repmesh.lab.traffic.Workload;

/**
 * A generated trace, cut into pages and kept in a file, so that making it costs the process that is
 * measured nothing. Each seat has a page every tenth tick, the seats taking turns.
 */
final class Tape implements AutoCloseable {
  static final int TICK_MILLIS = 50;
  static final int TICKS_PER_PAGE = 10;

  /** The store is full after 660 s. The burst runs from 720 s to 780 s. */
  static final int SECONDS = 780;

  private static final int WARMUP_SECONDS = 20;
  private static final int WORKLOAD_SECONDS = 993;

  private final DataInputStream in;
  private final boolean[] honest;

  Tape(Path file) throws IOException {
    in = new DataInputStream(new BufferedInputStream(Files.newInputStream(file), 1 << 16));
    honest = new boolean[in.readInt()];
    for (int seat = 0; seat < honest.length; seat++) {
      honest[seat] = in.readBoolean();
    }
  }

  /** Arguments: the file, the number of seats, and the Zipf exponent. */
  static void main(String[] args) throws IOException {
    int seats = Integer.parseInt(args[1]);
    var generator =
        new Generator(
            new Workload(
                Scenario.BURST,
                seats,
                WARMUP_SECONDS,
                WORKLOAD_SECONDS,
                1,
                Workload.DEFAULT_RATE,
                Double.parseDouble(args[2]),
                Workload.DEFAULT_LIAR_SHARE,
                0,
                0));
    try (var out =
        new DataOutputStream(new BufferedOutputStream(Files.newOutputStream(Path.of(args[0]))))) {
      out.writeInt(seats);
      for (int seat = 0; seat < seats; seat++) {
        out.writeBoolean(generator.sensors().get(seat).isHonest());
      }
      record(generator, seats, out);
    }
  }

  int seats() {
    return honest.length;
  }

  boolean isHonest(int seat) {
    return honest[seat];
  }

  List<Entry> nextPage() throws IOException {
    return new ByteReader(in.readNBytes(in.readInt())).list(Integer.MAX_VALUE, Entry::read);
  }

  @Override
  public void close() throws IOException {
    in.close();
  }

  private static void record(Generator generator, int seats, DataOutputStream out)
      throws IOException {
    List<ArrayList<Entry>> pages = Stream.generate(ArrayList<Entry>::new).limit(seats).toList();
    var events = generator.events(sensor -> sensor < seats);
    Event next = events.next();
    for (int tick = 0; tick < SECONDS * 1000 / TICK_MILLIS; tick++) {
      for (; next.atMillis() < (long) tick * TICK_MILLIS; next = events.next()) {
        pages.get(next.sensor()).add(next.entry());
      }
      for (int seat = tick % TICKS_PER_PAGE; seat < seats; seat += TICKS_PER_PAGE) {
        List<Entry> page = pages.get(seat);
        byte[] bytes = ByteWriter.encode(writer -> writer.list(page, Entry::write));
        out.writeInt(bytes.length);
        out.write(bytes);
        page.clear();
      }
    }
  }
}
