package repmesh.lab.rig;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import repmesh.core.log.Page;
import repmesh.core.quorum.Sample;
import repmesh.core.roster.Cells;
import repmesh.core.sync.LaneSample;
import repmesh.core.wire.Message.AskSummary;
import repmesh.core.wire.Message.Changes;
import repmesh.core.wire.Message.Fetch;
import repmesh.core.wire.Message.Follow;
import repmesh.core.wire.Message.Probe;

/**
 * What other seats ask of the real node of their own accord. Every node chooses as many partners
 * and as large a sample as any other, so on average it is chosen by that many.
 */
final class Callers {
  private static final int SAMPLE = 128;
  private static final long PROBE_MILLIS = 2_600;
  private static final int PARTNERS = 3;
  private static final long SWAP_MILLIS = 210;
  private static final long ROTATE_MILLIS = 2_000;
  private static final long RENEW_MILLIS = 10_000;

  /** A node polls its sample for heads, and for credibility, after so long for each row of each. */
  private static final long SUMMARY_MILLIS_PER_ROW = 3;

  private static final long LEAST_SUMMARY_MILLIS = 4_000;

  /** An author checks one of its witnesses this often. */
  private static final long SPOT_CHECK_MILLIS = 5_000;

  private final Cast cast;
  private final Strand wire;
  private final Exchange exchange;
  private final Library library;
  private final Partners partners;
  private final LaneReaders readers;
  private final Cells cells;
  private final SplittableRandom random = new SplittableRandom();
  private final Follow witnessed;
  private final List<Integer> strangers;

  Callers(Cast cast, Strand wire, Exchange exchange, Library library, Partners partners) {
    this.cast = cast;
    this.wire = wire;
    this.exchange = exchange;
    this.library = library;
    this.partners = partners;
    readers = new LaneReaders(wire, exchange);
    cells = cast.directory.cells();
    witnessed =
        new Follow(
            IntStream.range(0, cast.seats()).filter(cast::nodeWitnesses).boxed().toList(), true);
    strangers = cast.simulated().filter(seat -> !isCellmate(seat)).boxed().toList();
  }

  void start() {
    Sample sample = Sample.draw(cast.directory.roster(), cast.node, SAMPLE, random);
    long summaryMillis =
        Math.max(LEAST_SUMMARY_MILLIS, SUMMARY_MILLIS_PER_ROW * cast.seats() * sample.size());
    for (int seat : sample.seats()) {
      repeat(PROBE_MILLIS, () -> exchange.send(seat, new Probe(random.nextLong())));
      for (AskSummary.Subject subject : AskSummary.Subject.values()) {
        repeat(summaryMillis, () -> askSummary(seat, subject));
      }
    }
    readers.start(LaneSample.firstMembers(sample, SAMPLE).seats());
    cast.simulated()
        .filter(this::isCellmate)
        .forEach(seat -> repeat(RENEW_MILLIS, () -> exchange.send(seat, witnessed)));
    for (int author : witnessed.reporters()) {
      repeat(SPOT_CHECK_MILLIS * cells.count(), () -> spotCheck(author));
    }
    repeat(
        ROTATE_MILLIS,
        () ->
            swap(
                strangers.get(random.nextInt(strangers.size())),
                PARTNERS * ROTATE_MILLIS / SWAP_MILLIS));
  }

  /** A cellmate follows at once, and not only when it next renews. */
  void linkUp(Line line) {
    if (isCellmate(line.seat)) {
      line.send(witnessed);
    }
  }

  void changes(Line line, Changes answer) {
    readers.take(line.seat, answer);
  }

  private void askSummary(int seat, AskSummary.Subject subject) {
    exchange.send(seat, new AskSummary(random.nextLong(), subject, partners.papersDigest()));
  }

  private void swap(int partner, long times) {
    if (times > 0) {
      exchange.call(partner, line -> partners.swap(line, true));
      wire.after(SWAP_MILLIS, () -> swap(partner, times - 1));
    }
  }

  private void spotCheck(int author) {
    Page last = library.last(author);
    if (last != null && author != cast.node) {
      long number = 1 + random.nextLong(last.header().number());
      exchange.send(author, new Fetch(random.nextLong(), author, false, number, 1));
    }
  }

  private void repeat(long periodMillis, Runnable task) {
    wire.every(random.nextLong(periodMillis), periodMillis, task);
  }

  private boolean isCellmate(int seat) {
    return cast.cellOf(seat) == cast.cellOf(cast.node);
  }
}
