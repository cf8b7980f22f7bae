package repmesh.sensor.detect;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import repmesh.core.log.entry.Prefix;
import repmesh.sensor.read.Flow;

/** The last few flows of each prefix, in fixed room. Prefixes that share a slot share its room. */
final class LastFlows {
  private static final int SLOTS = 8_192;
  private static final int PER_SLOT = 8;

  private final @Nullable Flow[] flows = new Flow[SLOTS * PER_SLOT];
  private final byte[] next = new byte[SLOTS];

  void add(Prefix suspect, Flow flow) {
    int slot = slotOf(suspect);
    flows[slot * PER_SLOT + next[slot]] = flow;
    next[slot] = (byte) ((next[slot] + 1) % PER_SLOT);
  }

  List<Flow> of(Prefix suspect) {
    int slot = slotOf(suspect);
    return IntStream.range(0, PER_SLOT)
        .mapToObj(age -> Stream.ofNullable(flows[slot * PER_SLOT + (next[slot] + age) % PER_SLOT]))
        .flatMap(one -> one)
        .filter(flow -> suspect.contains(flow.source()))
        .toList();
  }

  private static int slotOf(Prefix suspect) {
    return Math.floorMod(suspect.hash(SensorSalt.SALT), SLOTS);
  }
}
