package repmesh.node;

import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.time.Duration;

/**
 * Keeps the heap near what is in use. The serial collector leaves old garbage alone until the heap
 * has reached its maximum, so any node would in time be as large as the largest may be.
 */
public final class HeapTrim {
  /** The serial collector's name for it. The others need no help. */
  private static final String OLD_GENERATION = "Tenured Gen";

  /** Less would bring pauses more often. */
  private static final long GARBAGE_BYTES = 40 << 20;

  private static final Duration LOOK = Duration.ofSeconds(1);

  /** A node has better things to do as it starts. */
  private static final Duration FIRST_LOOK = Duration.ofSeconds(10);

  private HeapTrim() {}

  /** For a process that is one node and nothing else. */
  public static void start() {
    Thread.ofPlatform().daemon().name("heap-trim").start(HeapTrim::run);
  }

  private static void run() {
    try {
      Thread.sleep(FIRST_LOOK);
      for (MemoryPoolMXBean pool : ManagementFactory.getMemoryPoolMXBeans()) {
        if (pool.getName().equals(OLD_GENERATION)) {
          keepTrim(pool);
        }
      }
    } catch (InterruptedException _) {
      // The process is ending.
    }
  }

  private static void keepTrim(MemoryPoolMXBean old) throws InterruptedException {
    while (true) {
      if (old.getUsage().getUsed() > old.getCollectionUsage().getUsed() + GARBAGE_BYTES) {
        System.gc();
      }
      Thread.sleep(LOOK);
    }
  }
}
