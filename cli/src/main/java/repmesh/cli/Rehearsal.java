package repmesh.cli;

import java.util.List;
import repmesh.lab.cluster.Cluster;
import repmesh.lab.cluster.Layout;

/**
 * Takes a tiny mesh through its usual work, with the JVM flags that are its arguments. {@code
 * scripts/class-cache} runs it to learn which classes a node loads.
 */
public final class Rehearsal {
  private Rehearsal() {}

  public static void main(String[] jvmFlags) {
    try (var cluster = Cluster.temporary(Layout.uneven(3, 1).withJvmFlags(List.of(jvmFlags)))) {
      for (String name : cluster.names()) {
        cluster.api(name).attack(List.of("198.51.100.0/24"), 1);
        cluster.api(name).blocks();
      }
      // A JVM writes its record only at a clean stop.
      cluster.down();
    }
  }
}
