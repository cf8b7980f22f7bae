package repmesh.lab.check.drive;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import repmesh.lab.check.history.CheckPrefixes;
import repmesh.lab.check.history.HistoryEvent;
import repmesh.lab.check.history.PostedVote;
import repmesh.lab.check.history.Setup;
import repmesh.lab.cluster.Api;
import tools.jackson.databind.JsonNode;

/** The client of one node. It posts open loop, and retries under the same key. Thread-safe. */
final class SensorClient {
  private static final int BATCHES_PER_SECOND = 4;
  private static final int MOST_UNANSWERED = 24;
  private static final long RETRY_MILLIS = 1_000;
  private static final long SIGHTING_MILLIS = 10_000;
  private static final int HOT_PREFIXES = 100;
  private static final int COLD_PREFIXES = 8_192;
  private static final int REMEMBERED = 256;
  private static final int SAMPLED = 16;

  /** An acknowledged request, and where it is in the log. */
  private record Receipt(MarkedRequest request, EntryRange range) {}

  private final CheckedMesh mesh;
  private final int node;
  private final int rate;
  private final Random random;
  private final AtomicInteger requests = new AtomicInteger();
  private final Semaphore unanswered = new Semaphore(MOST_UNANSWERED);
  private final List<Receipt> recent = new ArrayList<>();
  private final List<Receipt> sample = new ArrayList<>();
  private int receipts;
  private int batches;

  SensorClient(CheckedMesh mesh, int node, int rate, long seed) {
    this.mesh = mesh;
    this.node = node;
    this.rate = rate;
    this.random = new Random(seed);
  }

  void start(TaskGroup tasks) {
    int periodMillis = 1_000 / BATCHES_PER_SECOND;
    tasks.every(periodMillis, random.nextInt(periodMillis), () -> postBatch(tasks));
    tasks.every(2_000, random.nextInt(2_000), this::repeat);
  }

  /** Posts once: a late vote would tell another story. */
  void vote(List<PostedVote> votes) {
    attempt(announce(votes, votes));
  }

  /** Is sure of a prefix, and asks the node about it until it agrees. */
  void sight(String prefix, TaskGroup tasks) {
    if (mesh.read(node, "/v1/prefixes/" + prefix).isEmpty()) {
      return;
    }
    long posted = mesh.nowMillis();
    tasks.start(() -> vote(List.of(new PostedVote(prefix, PostedVote.Says.ATTACK, 100))));
    while (!tasks.isEnding()) {
      TaskGroup.sleep(200);
      long from = mesh.nowMillis();
      Optional<JsonNode> decision = mesh.read(node, "/v1/prefixes/" + prefix);
      if (decision.isEmpty()) {
        return;
      }
      String state = decision.get().path("state").asString();
      if (List.of("local", "block").contains(state) || from - posted > SIGHTING_MILLIS) {
        boolean stale = decision.get().path("stale").asBoolean();
        mesh.history()
            .add(new HistoryEvent.Sighted(posted, from, mesh.nowMillis(), node, state, stale));
        return;
      }
    }
  }

  /** One small request, and where it is if it was acknowledged. */
  Optional<EntryRange> postOnce() {
    return insist(announce(background(1), List.of()), () -> true);
  }

  /** A last request, to show that the node writes again. */
  void signOff(long deadlineMillis) {
    insist(announce(background(1), List.of()), () -> mesh.nowMillis() > deadlineMillis);
  }

  /** The first and the last acknowledged request, and an even sample of those between. */
  synchronized List<EntryRange> sample() {
    var all = new ArrayList<>(sample);
    if (!recent.isEmpty()) {
      all.add(recent.getLast());
    }
    return all.stream().map(Receipt::range).toList();
  }

  private void postBatch(TaskGroup tasks) {
    int count = (rate + batches++ % BATCHES_PER_SECOND) / BATCHES_PER_SECOND;
    if (unanswered.tryAcquire()) {
      List<PostedVote> votes = background(Math.max(1, count - 1));
      // About one request a second in the whole mesh is looked for on every node. A liar's own 200
      // is only its word.
      int trusted = mesh.size() - mesh.setup().playing(Setup.Role.LIAR).size();
      boolean traced =
          mesh.setup().role(node) != Setup.Role.LIAR
              && random.nextInt(BATCHES_PER_SECOND * trusted) == 0;
      tasks.start(() -> {
        long sent = mesh.nowMillis();
        Optional<EntryRange> range = insist(announce(votes, List.of()), tasks::isEnding);
        unanswered.release();
        if (traced && range.isPresent()) {
          mesh.history()
              .add(
                  range
                      .get()
                      .findCopies(mesh, _ -> true, HistoryEvent.Occasion.ACKNOWLEDGED, sent));
        }
      });
    }
  }

  /**
   * Posts an acknowledged request again, as a client would that never got the answer: mostly a
   * recent one, but of any age.
   */
  private void repeat() {
    Optional<Receipt> receipt;
    synchronized (this) {
      List<Receipt> from = random.nextInt(8) == 0 ? sample : recent;
      int age = (int) Math.pow(from.size() + 1, random.nextDouble());
      receipt = from.reversed().stream().skip(age - 1L).findFirst();
    }
    receipt.ifPresent(old -> attempt(old.request()));
  }

  private List<PostedVote> background(int count) {
    var votes = new ArrayList<PostedVote>();
    for (int i = 0; i < count; i++) {
      boolean hot = random.nextInt(4) == 0;
      String prefix =
          hot
              ? CheckPrefixes.hot((int) Math.pow(HOT_PREFIXES, random.nextDouble()))
              : CheckPrefixes.cold(node, random.nextInt(COLD_PREFIXES));
      votes.add(new PostedVote(prefix, PostedVote.Says.ATTACK, 1 + random.nextInt(hot ? 100 : 10)));
    }
    return votes;
  }

  private MarkedRequest announce(List<PostedVote> votes, List<PostedVote> listed) {
    var request = MarkedRequest.of(mesh.prefixes(), node, requests.getAndIncrement(), votes);
    record(
        new HistoryEvent.Sent(
            mesh.nowMillis(),
            node,
            request.number(),
            request.confirms(),
            request.count(),
            request.digest(),
            listed));
    return request;
  }

  private Optional<EntryRange> insist(MarkedRequest request, BooleanSupplier givesUp) {
    Optional<EntryRange> range = attempt(request);
    while (range.isEmpty() && !givesUp.getAsBoolean()) {
      TaskGroup.sleep(RETRY_MILLIS);
      range = attempt(request);
    }
    range.ifPresent(place -> remember(new Receipt(request, place)));
    return range;
  }

  private Optional<EntryRange> attempt(MarkedRequest request) {
    long from = mesh.nowMillis();
    String key = mesh.prefixes().run() + "-" + request.number();
    Api.Reply reply = mesh.post(node, request.path(), request.json(), key);
    long firstSeq = reply.body().path("first_seq").asLong(0);
    long lastSeq = reply.body().path("last_seq").asLong(0);
    record(
        new HistoryEvent.Answered(
            from, mesh.nowMillis(), node, request.number(), reply.status(), firstSeq, lastSeq));
    return reply.status() == 200
        ? Optional.of(new EntryRange(node, firstSeq, request.count(), request.digest()))
        : Optional.empty();
  }

  private synchronized void remember(Receipt receipt) {
    recent.add(receipt);
    if (recent.size() > REMEMBERED) {
      recent.removeFirst();
    }
    int place = random.nextInt(++receipts);
    if (sample.size() < SAMPLED) {
      sample.add(receipt);
    } else if (place > 0 && place < SAMPLED) {
      sample.set(place, receipt);
    }
  }

  /** The judge takes every liar to have said whatever does most harm. */
  private void record(HistoryEvent event) {
    if (mesh.setup().role(node) != Setup.Role.LIAR) {
      mesh.history().add(event);
    }
  }
}
