package repmesh.lab.bench;

import java.lang.management.ManagementFactory;
import java.security.SecureRandom;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import repmesh.core.bytes.Hash;
import repmesh.core.roster.RunKey;
import repmesh.core.roster.RunSigner;
import repmesh.core.roster.Verifier;
import repmesh.lab.bench.judge.Report;
import repmesh.lab.rig.MessageCounts.Total;
import repmesh.lab.rig.Rig;
import repmesh.lab.traffic.Sensor;
import repmesh.lab.traffic.Workload;
import repmesh.node.crypto.Ed25519;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** The figures that only the rig has: what it sent, the floors, and whether it kept up itself. */
final class RigFigures {
  /** The rig's lateness is part of every time that it measures. Up to this it matters little. */
  private static final long PROMPT_MILLIS = 50;

  /** Beyond this, the node did not get the load that was asked for. */
  private static final long BEHIND_MILLIS = 2_000;

  private static final int SIGNED_BYTES = 150;
  private static final int SIGNATURES_TIMED = 10_000;

  /** At the trace's mean confidence of 0.8, this share of the seats has to accuse a prefix. */
  private static final double ACCUSERS_NEEDED = 0.21 / 0.8;

  private final RigPlan plan;
  private final Sensor node;
  private final double verifyMicros = verifyMicros();

  RigFigures(RigPlan plan, Sensor node) {
    this.plan = plan;
    this.node = node;
  }

  /** Adds to {@code problems} if the rig fell behind. */
  ObjectNode of(Rig.Work work, Report report, List<String> problems) {
    Workload workload = plan.workload();
    double seconds = workload.seconds();
    ObjectNode json = JsonNodeFactory.instance.objectNode();
    json.put("traffic", workload.scenario().word()).put("node", node.name());
    json.put("flood", plan.collusion().floodPerSecond())
        .put("keep_warm", plan.collusion().keepsWarm())
        .put("relay_delay_ms", plan.collusion().relayDelayMillis())
        .put("drop_receipts", plan.collusion().droppingPercent())
        .put("pinned", plan.core() != null);
    json.put("pages_per_s", Math.round(work.pages() / seconds));
    json.put("items_per_s", Math.round(work.items() / seconds));
    json.put("peers_refused", work.refused());
    json.put("links", work.mostLinks());
    json.put("relay_p99_ms", work.relays().p99Millis());

    ObjectNode messages = json.putObject("messages");
    put(messages.putObject("in"), work.toNode(), seconds);
    put(messages.putObject("out"), work.fromNode(), seconds);

    ObjectNode floor = json.putObject("floor");
    Report.put(floor, "verify_us", verifyMicros);
    Report.put(floor, "signature_cores", work.pages() / seconds * verifyMicros / 1e6);
    Report.put(floor, "header_mbit", mbit(work.headerBytes() / seconds));
    Report.put(floor, "news_mbit", mbit(work.newsBytes() / seconds));
    double itemsNeeded = report.timedBlocks() * ACCUSERS_NEEDED * workload.nodes();
    Report.put(
        floor, "least_news_mbit", mbit(itemsNeeded / work.items() * work.newsBytes() / seconds));

    long lateMillis = work.scribesLate().p99Millis() + work.wireLate().p99Millis();
    long viewMillis = work.viewLate().p99Millis();
    ObjectNode rig = json.putObject("rig");
    rig.put("kept_up", lateMillis <= PROMPT_MILLIS && viewMillis <= 4 * PROMPT_MILLIS);
    put(rig, "authors_late_", work.scribesLate());
    put(rig, "wire_late_", work.wireLate());
    put(rig, "view_late_", work.viewLate());
    if (Math.max(lateMillis, viewMillis) > BEHIND_MILLIS) {
      problems.add(
          "the rig itself fell %d ms behind, so this run says little about the node"
              .formatted(Math.max(lateMillis, viewMillis)));
    }
    return json;
  }

  private static void put(ObjectNode into, String prefix, Rig.Wait wait) {
    into.put(prefix + "p99_ms", wait.p99Millis()).put(prefix + "max_ms", wait.maxMillis());
  }

  private static void put(ObjectNode into, Map<String, Total> byKind, double seconds) {
    byKind.forEach((kind, total) -> {
      ObjectNode row = into.putObject(kind);
      Report.put(row, "per_s", Math.rint(10 * total.frames() / seconds) / 10);
      Report.put(row, "mbit", mbit(total.bytes() / seconds));
    });
  }

  private static double mbit(double bytesPerSecond) {
    return bytesPerSecond * 8 / 1e6;
  }

  /** The best of a few rounds, in CPU time, with one key and warm caches. */
  private static double verifyMicros() {
    Ed25519 key = Ed25519.generate();
    Verifier verifier = Ed25519.verifier();
    byte[] message = new byte[SIGNED_BYTES];
    RunSigner signer = key.newRunSigner(new SecureRandom());
    RunKey runKey = RunKey.sign(key, Hash.NONE, signer.modulus(), key.key());
    byte[] signature = signer.sign(new byte[RunSigner.CARRIED_BYTES], message);
    var threads = ManagementFactory.getThreadMXBean();
    long leastNanos = Long.MAX_VALUE;
    for (int round = 0; round < 3; round++) {
      long startNanos = threads.getCurrentThreadCpuTime();
      for (int i = 0; i < SIGNATURES_TIMED; i++) {
        Objects.requireNonNull(verifier.open(key.key(), Hash.NONE, runKey, signature))
            .signs(message);
      }
      leastNanos = Math.min(leastNanos, threads.getCurrentThreadCpuTime() - startNanos);
    }
    return leastNanos / 1000.0 / SIGNATURES_TIMED;
  }
}
