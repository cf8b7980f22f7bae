package repmesh.cli;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import repmesh.lab.cluster.Api;
import repmesh.lab.cluster.Cluster;
import repmesh.lab.cluster.Layout;

/**
 * Takes a tiny mesh through its usual work, with the JVM flags that are its arguments. {@code
 * scripts/class-cache} runs it to learn which classes and methods a node uses.
 */
public final class Rehearsal {
  /** With as many confirmations, enough for all that a post runs to be compiled. */
  private static final int POSTS = 20;

  private static final Duration PATIENCE = Duration.ofSeconds(5);

  private Rehearsal() {}

  public static void main(String[] jvmFlags) {
    Layout layout = Layout.uneven(3, 1).withJvmFlags(List.of(jvmFlags));
    try (var cluster = Cluster.temporary(layout)) {
      cluster.apis().parallelStream().forEach(Rehearsal::use);
      // A JVM writes its record only at a clean stop.
      cluster.down();
    }
  }

  /** The answers do not matter, so a refusal on a slow machine spoils nothing. */
  private static void use(Api api) {
    try (var _ = api.followBlocks()) {
      for (int i = 0; i < POSTS; i++) {
        List<String> prefixes = List.of("198.51." + i + ".0/24", "2001:db8:" + i + "::/48");
        api.post("/v1/verdicts", Api.verdicts(prefixes, "attack", 1), "post-" + i);
        api.post("/v1/confirmations", Api.confirmations(prefixes, true), null);
        api.get("/v1/prefixes/" + prefixes.getFirst());
      }
      api.post("/v1/verdicts", Api.verdicts(List.of("198.51.0.0/24"), "clear", 1), null);
      long endNanos = System.nanoTime() + PATIENCE.toNanos();
      while (api.blocks().isEmpty() && endNanos - System.nanoTime() > 0) {
        LockSupport.parkNanos(PATIENCE.toNanos() / 100);
      }
      List.of("/v1/reporters", "/v1/logs/" + api.id()).forEach(api::get);
    }
  }
}
