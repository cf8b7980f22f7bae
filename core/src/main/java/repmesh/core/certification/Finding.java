package repmesh.core.certification;

import java.util.List;
import java.util.stream.IntStream;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.credibility.Period;
import repmesh.core.evidence.Stance;
import repmesh.core.host.Timing;
import repmesh.core.log.entry.Prefix;
import repmesh.core.roster.Reporter;
import repmesh.core.roster.Rules;

/** Something that a seat's own evidence shows. Two findings on one subject merge by maximum. */
public sealed interface Finding {
  /**
   * The prefix has had a quorum of this time.
   *
   * @param spanMillis how long after that its block ends. It is 0 for a clear, and for an attack
   *     that was certified before findings stated it
   * @param origin of an attack's block
   */
  record Quorum(Stance stance, Prefix prefix, long millis, long spanMillis, Origin origin)
      implements Finding {
    public Quorum(Stance stance, Prefix prefix, long millis, long spanMillis) {
      this(stance, prefix, millis, spanMillis, Origin.UNSTATED);
    }

    /** Under the default rules. */
    public Quorum(Stance stance, Prefix prefix, long millis) {
      this(stance, prefix, millis, Rules.DEFAULT.spanMillis());
    }

    public Quorum {
      spanMillis = stance == Stance.ATTACK ? spanMillis : 0;
    }

    /** One that states no span goes by those rules. */
    long endMillis(Rules rules) {
      return millis + (spanMillis > 0 ? spanMillis : rules.spanMillis());
    }
  }

  /** Clears of this time are a quorum that waits for silent seats. It only marks the block. */
  record WaitingLift(Prefix prefix, long millis) implements Finding {}

  record Debt(int account, int level) implements Finding {}

  /** W seats have counted all that was in their reach by this time, so older evidence may go. */
  record Progress(long millis) implements Finding {
    /** Says nothing, so its claim only joins tips. That does not show that the mesh has run. */
    static final Finding NONE = new Progress(Timing.NEVER);
  }

  /**
   * A quorum confirmed the prefix at this time, and no earlier one judges verdicts since {@code
   * fromMillis}.
   *
   * @param isNarrow whether it may owe its quorum to liars. It then only bears verdicts out
   */
  record Confirmed(Stance truth, Prefix prefix, long fromMillis, long millis, boolean isNarrow)
      implements Finding {
    Confirmed(Stance truth, Prefix prefix, long fromMillis, long millis) {
      this(truth, prefix, fromMillis, millis, false);
    }
  }

  /** Quorums promptly confirmed so many verdicts of that period, of each seat from the first. */
  record Rights(Period period, int firstSeat, List<Integer> counts) implements Finding {
    IntStream seats() {
      return IntStream.range(firstSeat, firstSeat + counts.size());
    }

    int of(int seat) {
      return seat >= firstSeat && seat - firstSeat < counts.size()
          ? counts.get(seat - firstSeat)
          : 0;
    }
  }

  /** Of a later version. This one neither endorses nor applies it. */
  record Unknown() implements Finding {}

  /** A kind and then its fields as bytes, so that unknown kinds and fields can be skipped. */
  static Finding read(ByteReader from) {
    int kind = from.u8();
    ByteReader in = from.section();
    return switch (kind) {
      case 0 -> {
        Prefix prefix = Prefix.read(in);
        long millis = in.number();
        long spanMillis = in.remaining() > 0 ? in.number() : 0;
        yield new Quorum(Stance.ATTACK, prefix, millis, spanMillis, Origin.read(in, millis));
      }
      case 1 -> new Quorum(Stance.CLEAR, Prefix.read(in), in.number());
      case 2 -> new Debt(in.integer(), in.integer());
      case 3 -> new Progress(in.number());
      case 4 ->
          new Confirmed(
              in.flag() ? Stance.ATTACK : Stance.CLEAR,
              Prefix.read(in),
              in.number(),
              in.number(),
              in.remaining() > 0 && in.flag());
      case 5 ->
          new Rights(
              new Period(in.integer(), in.flag()),
              in.upTo(Reporter.FIRST_GUEST),
              in.list(Reporter.FIRST_GUEST, ByteReader::integer));
      case 6 -> new WaitingLift(Prefix.read(in), in.number());
      default -> new Unknown();
    };
  }

  default void write(ByteWriter to) {
    var out = new ByteWriter();
    switch (this) {
      case Quorum(Stance stance, Prefix prefix, long millis, long spanMillis, Origin origin) -> {
        to.u8(stance.ordinal());
        prefix.write(out);
        out.number(millis);
        if (spanMillis > 0) {
          out.number(spanMillis);
          origin.write(out, millis);
        }
      }
      case Debt(int account, int level) -> {
        to.u8(2);
        out.number(account);
        out.number(level);
      }
      case Progress(long millis) -> {
        to.u8(3);
        out.number(millis);
      }
      case Confirmed(
              Stance truth,
              Prefix prefix,
              long fromMillis,
              long millis,
              boolean isNarrow) -> {
        to.u8(4);
        out.flag(truth == Stance.ATTACK);
        prefix.write(out);
        out.number(fromMillis);
        out.number(millis);
        if (isNarrow) {
          out.flag(true);
        }
      }
      case Rights(Period period, int firstSeat, List<Integer> counts) -> {
        to.u8(5);
        out.number(period.hour());
        out.flag(period.isDay());
        out.number(firstSeat);
        out.list(counts, (count, each) -> each.number(count));
      }
      case WaitingLift(Prefix prefix, long millis) -> {
        to.u8(6);
        prefix.write(out);
        out.number(millis);
      }
      case Unknown() -> to.u8(255);
    }
    to.bytes(out.toBytes());
  }
}
