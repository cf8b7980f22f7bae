package repmesh.core.testing;

import static org.assertj.core.api.Assertions.assertThat;

import repmesh.core.decision.state.State;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.status.Condition;

/** Makes blocks, and waits for what clients should then see. */
public final class Attacks {
  private Attacks() {}

  /** Every running node accuses a prefix. Returns once all hold its certificate. */
  public static Prefix block(TestMesh mesh, int number) {
    Prefix prefix = Prefix.v4(0x2d000000 + number, 32);
    mesh.running()
        .forEach(node -> node.post(null, new Entry(Kind.ATTACK, prefix, Category.SCAN, 90)));
    mesh.awaitAll(10_000, node -> node.core().decisions().isCertified(prefix));
    return prefix;
  }

  public static boolean isFresh(TestNode node) {
    return node.core().condition() == Condition.FRESH;
  }

  /** Fails if any node is fresh without the block meanwhile. Returns how long it took. */
  public static long awaitReadyWith(TestMesh mesh, Prefix blocked) {
    return mesh.await(
        20_000,
        () -> {
          assertThat(mesh.running())
              .filteredOn(Attacks::isFresh)
              .allMatch(node -> node.stateOf(blocked) == State.BLOCK);
          return mesh.running().stream()
              .allMatch(node -> isFresh(node) && node.core().unreadyReason() == null);
        });
  }

  public static void staysFresh(TestMesh mesh, long millis) {
    for (long ran = 0; ran < millis; ran += 100) {
      mesh.run(100);
      assertThat(mesh.running()).as("after %d ms", ran).allMatch(Attacks::isFresh);
    }
  }
}
