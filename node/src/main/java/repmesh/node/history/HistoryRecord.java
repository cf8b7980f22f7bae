package repmesh.node.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.decision.state.Block;
import repmesh.core.decision.state.State;
import repmesh.core.explain.PastState;
import repmesh.core.log.entry.Prefix;
import repmesh.core.status.Condition;

/** One change that this node went through, at a time of the mesh. */
sealed interface HistoryRecord {
  /** A file has the index, so new ones go last. Watches are too many to record. */
  List<State> STATES =
      List.of(State.NONE, State.BLOCK, State.LOCAL, State.EARLY, State.LIMIT, State.PAUSED);

  List<Condition> CONDITIONS = List.of(Condition.SYNCING, Condition.FRESH, Condition.STALE);
  int LISTED = 64;
  int BECAME = 65;
  int WATCHED = 66;
  int INTERVENED = 67;

  long atMillis();

  /** A prefix's state, with the block that a quorum has earned, if any. */
  record Decided(long atMillis, Prefix prefix, State state, @Nullable Block block)
      implements HistoryRecord {}

  /** An entry of the policy or the allowlist began or ended. */
  record Listed(long atMillis, PastState.Rule rule, boolean isInForce) implements HistoryRecord {}

  /** The first prefix of one length came on watch, or the last left it. */
  record Watched(long atMillis, boolean v6, int length, boolean isAny) implements HistoryRecord {
    static final int SLOTS = 2 * 129;

    static int slot(boolean v6, int length) {
      return 2 * length + (v6 ? 1 : 0);
    }
  }

  /** Syncing also stands for a time in which the node did not run. */
  record Became(long atMillis, Condition condition) implements HistoryRecord {}

  /** Times count from {@code baseMillis}, which keeps them short. */
  default void write(long baseMillis, ByteWriter out) {
    writeSigned(atMillis() - baseMillis, out);
    switch (this) {
      case Decided(long _, Prefix prefix, State state, Block block) -> {
        out.u8(STATES.indexOf(state));
        prefix.write(out);
        out.optional(
            block,
            (held, to) -> {
              writeSigned(held.sinceMillis() - baseMillis, to);
              writeSigned(held.untilMillis() - baseMillis, to);
            });
      }
      case Listed(long _, PastState.Rule rule, boolean isInForce) -> {
        out.u8(rule.isIntervention() ? INTERVENED : LISTED);
        out.text(rule.network().toString());
        out.flag(rule.allows());
        out.bytes(rule.sentence().getBytes(UTF_8));
        out.flag(isInForce);
      }
      case Watched(long _, boolean v6, int length, boolean isAny) -> {
        out.u8(WATCHED);
        out.flag(v6);
        out.u8(length);
        out.flag(isAny);
      }
      case Became(long _, Condition condition) -> {
        out.u8(BECAME);
        out.u8(CONDITIONS.indexOf(condition));
      }
    }
  }

  static HistoryRecord read(long baseMillis, ByteReader in) {
    long atMillis = baseMillis + readSigned(in);
    int kind = in.u8();
    if (kind == BECAME) {
      return new Became(atMillis, in.oneOf(CONDITIONS));
    }
    if (kind == WATCHED) {
      return new Watched(atMillis, in.flag(), in.u8(), in.flag());
    }
    if (kind == LISTED || kind == INTERVENED) {
      var rule =
          new PastState.Rule(
              Prefix.parseAnyLength(in.text()),
              in.flag(),
              new String(in.bytes(), UTF_8),
              kind == INTERVENED);
      return new Listed(atMillis, rule, in.flag());
    }
    ByteReader.require(kind < STATES.size(), "a record is of a later version");
    Prefix prefix = Prefix.read(in);
    Block block =
        in.optional(from ->
            new Block(prefix, baseMillis + readSigned(from), baseMillis + readSigned(from)));
    return new Decided(atMillis, prefix, STATES.get(kind), block);
  }

  private static void writeSigned(long value, ByteWriter out) {
    out.number((value << 1) ^ (value >> 63));
  }

  private static long readSigned(ByteReader in) {
    long zigzag = in.number();
    return (zigzag >>> 1) ^ -(zigzag & 1);
  }
}
