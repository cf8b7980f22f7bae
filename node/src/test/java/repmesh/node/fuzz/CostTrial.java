package repmesh.node.fuzz;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import repmesh.node.fuzz.Recipe.Trait;

/** Sends one recipe's frames to the first of five honest nodes, and adds up what all five spend. */
final class CostTrial implements Function<String, Bill> {
  private static final int WARM_STEPS = 20;
  private static final int ATTACK_STEPS = 16;
  private static final int SETTLE_STEPS = 30;
  private static final int MOST_BYTES = 4 << 20;

  /** What a peer's ration is charged for any frame, and for an item that is decoded. */
  private static final int FRAME_BYTES = 200;

  private static final int ITEM_BYTES = 4;
  private static final int STEPS_PER_SIGNATURE = 20_000;

  private final ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
  private final Bill idle;

  CostTrial() {
    var _ = run(warmMesh(), List.of(), FuzzSeats.LIAR, 0, 0);
    idle = run(warmMesh(), List.of(), FuzzSeats.LIAR, 0, 0);
  }

  @Override
  public Bill apply(String text) {
    Recipe recipe = Recipe.parse(text);
    MemoryMesh mesh = warmMesh();
    var source = new HostileFrames(recipe, mesh.takeOverheard());
    List<String> both =
        Stream.of(recipe.get(Trait.MESSAGE), recipe.get(Trait.THEN))
            .filter(Recipe.MESSAGES::contains)
            .toList();
    var frames = new ArrayList<byte[]>();
    long paidBytes = 0;
    long itemsPerRound = 0;
    for (int round = 0; round < recipe.number(Trait.FRAMES) && paidBytes < MOST_BYTES; round++) {
      boolean isNew = round == 0 || (recipe.is(Trait.FRESH, "yes") && !source.isSpent());
      List<String> kinds =
          round > 0 && recipe.is(Trait.FRESH, "then")
              ? both.subList(both.size() - 1, both.size())
              : both;
      long itemsBefore = source.log.items();
      for (String kind : kinds) {
        frames.add(
            isNew
                ? source.next(kind, mesh.wallMillis())
                : frames.get(frames.size() - kinds.size()));
        paidBytes += FRAME_BYTES + frames.getLast().length;
      }
      itemsPerRound = isNew ? source.log.items() - itemsBefore : itemsPerRound;
      paidBytes += ITEM_BYTES * itemsPerRound;
    }
    long allowedBytes = source.log.allowedBytes();
    Bill all = run(mesh, frames, source.attacker, paidBytes + allowedBytes, allowedBytes);
    return new Bill(
        all.steps() - idle.steps(),
        all.allocatedBytes() - idle.allocatedBytes(),
        all.spreadBytes() - idle.spreadBytes(),
        Math.max(paidBytes + allowedBytes, all.paidBytes() - idle.paidBytes()),
        allowedBytes);
  }

  private static MemoryMesh warmMesh() {
    Steps.start(Long.MAX_VALUE);
    var mesh = new MemoryMesh(false);
    mesh.deliver(FuzzSeats.LIAR, 0, FuzzSeats.INVITING);
    mesh.nodes.forEach(node -> node.post(FuzzSeats.VERDICTS, null, _ -> {}));
    mesh.run(WARM_STEPS);
    return mesh;
  }

  private Bill run(
      MemoryMesh mesh, List<byte[]> frames, int from, long paidBytes, long allowedBytes) {
    var _ = mesh.takeOverheard();
    long allocatedBefore = threads.getCurrentThreadAllocatedBytes();
    long spreadBefore = mesh.bytesBetweenNodes + mesh.storedBytes();
    long answeredBefore = mesh.bytesToOthers;
    long checksBefore = mesh.keys.checks;
    Steps.start(4L * Bill.STEPS_PER_BYTE * paidBytes + 100_000_000);
    try {
      for (int step = 0, sent = 0; step < ATTACK_STEPS; step++) {
        for (; sent < Math.ceilDiv((step + 1) * frames.size(), ATTACK_STEPS); sent++) {
          mesh.deliver(from, 0, frames.get(sent));
        }
        mesh.run(1);
      }
      mesh.run(SETTLE_STEPS);
    } catch (Steps.OverLimit _) {
      // The bill so far is finding enough.
    }
    return new Bill(
        Steps.taken() + STEPS_PER_SIGNATURE * (mesh.keys.checks - checksBefore),
        threads.getCurrentThreadAllocatedBytes() - allocatedBefore,
        mesh.bytesBetweenNodes + mesh.storedBytes() - spreadBefore,
        paidBytes + mesh.bytesToOthers - answeredBefore,
        allowedBytes);
  }
}
