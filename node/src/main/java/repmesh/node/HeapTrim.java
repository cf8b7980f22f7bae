package repmesh.node;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Keeps the heap near what is in use. A collector goes by shares of the heap, so it either leaves
 * old garbage until any node is as large as the largest may be, or looks for it without end.
 */
public final class HeapTrim {
  /** As G1 and the serial collector name it. The others need no help. */
  private static final Set<String> OLD_GENERATION = Set.of("G1 Old Gen", "Tenured Gen");

  /** Less would have the collector walk the whole heap more often. */
  private static final long GARBAGE_BYTES = 24 << 20;

  /** A walk costs by the size of the heap. */
  private static final int GARBAGE_ONE_IN = 4;

  /** Most of a large heap is evidence, which has no references to walk. */
  private static final long MOST_GARBAGE_BYTES = 256 << 20;

  /** The young heap at its largest, and a little more. A share of the evidence would lie idle. */
  private static final long MOST_FREE_BYTES = 200 << 20;

  private static final String LEAST_FREE = "MinHeapFreeRatio";
  private static final String MOST_FREE = "MaxHeapFreeRatio";

  /** A heap that grows faster than this is mostly filling, so a walk would find little. */
  private static final int LOOKS_BETWEEN_WALKS = 15;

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
        if (OLD_GENERATION.contains(pool.getName())) {
          keepTrim(pool);
        }
      }
    } catch (InterruptedException _) {
      // The process is ending.
    }
  }

  private static void keepTrim(MemoryPoolMXBean old) throws InterruptedException {
    var options = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
    long usualPercent = Long.parseLong(options.getVMOption(LEAST_FREE).getValue());
    long rangePercent = Long.parseLong(options.getVMOption(MOST_FREE).getValue()) - usualPercent;
    long leastBytes = 0;
    double patience = drawPatience();
    for (int looks = LOOKS_BETWEEN_WALKS; ; looks++) {
      long usedBytes = old.getUsage().getUsed();
      // G1 frees what it found over the next few pauses.
      leastBytes = Math.min(leastBytes, usedBytes);
      long garbageBytes =
          looks < patience * LOOKS_BETWEEN_WALKS
              ? MOST_GARBAGE_BYTES
              : Math.clamp(leastBytes / GARBAGE_ONE_IN, GARBAGE_BYTES, MOST_GARBAGE_BYTES);
      if (usedBytes > leastBytes + patience * garbageBytes) {
        looks = 0;
        patience = drawPatience();
        long percent = Math.ceilDiv(100 * MOST_FREE_BYTES, usedBytes + MOST_FREE_BYTES);
        percent = Math.min(percent, usualPercent);
        // The least may never be over the most.
        options.setVMOption(LEAST_FREE, "0");
        options.setVMOption(
            MOST_FREE, Long.toString(percent + Math.min(rangePercent, percent / 4)));
        options.setVMOption(LEAST_FREE, Long.toString(percent));
        System.gc();
        leastBytes = old.getUsage().getUsed();
      }
      Thread.sleep(LOOK);
    }
  }

  /** The heaps of all nodes fill alike, so they would else all pause at the same moments. */
  private static double drawPatience() {
    return ThreadLocalRandom.current().nextDouble(0.6, 1.2);
  }
}
