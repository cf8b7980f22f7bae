package repmesh.lab.sim.client;

import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.replication.Outcome;
import repmesh.lab.sim.world.SimulatedMachine;
import repmesh.lab.sim.world.World;

/**
 * Posts requests. Most carry an idempotency key and are retried for a while: after a failure, and
 * now and then after an acknowledgement, as if it had been lost on its way.
 */
public final class Clients {
  private static final int MARKERS = 10 << 24;
  private static final int RETRY_MILLIS = 6_000;
  private static final int TRIES = 6;

  /** Hears of each try as it reaches its node, and of each answer. */
  public interface Listener {
    default void posted(ClientRequest request) {}

    /** Returns what is to be done with the answer to this try. */
    default Answer reached(ClientRequest request) {
      return _ -> {};
    }
  }

  /** Takes the answer to one try. */
  public interface Answer {
    void answered(Outcome outcome);
  }

  private final World world;
  private final RandomGenerator random;
  private final List<ClientRequest> requests = new ArrayList<>();
  private final List<Listener> listeners = new ArrayList<>();
  private boolean retries = true;

  public Clients(World world, RandomGenerator random) {
    this.world = world;
    this.random = random;
  }

  public void listen(Listener listener) {
    listeners.add(listener);
  }

  public List<ClientRequest> requests() {
    return requests;
  }

  public void resumeRetrying() {
    retries = true;
  }

  public void stopRetrying() {
    retries = false;
  }

  /** Posts verdicts, or confirmations, but not both. */
  public ClientRequest post(SimulatedMachine machine, List<Entry> entries) {
    Prefix marker = Prefix.v4(MARKERS + requests.size(), 32);
    var marked = new ArrayList<>(entries);
    marked.addFirst(
        entries.isEmpty() || entries.getFirst().kind().isVerdict()
            ? new Entry(Kind.ATTACK, marker, Category.OTHER, 1)
            : Entry.confirmation(marker, true));
    String key = random.nextInt(5) == 0 ? null : "key-" + requests.size();
    var request = new ClientRequest(machine, marked, key, world.nowMillis());
    requests.add(request);
    listeners.forEach(listener -> listener.posted(request));
    attempt(request, key == null ? 1 : TRIES);
    return request;
  }

  private void attempt(ClientRequest request, int triesLeft) {
    if (!request.machine().isHonest()) {
      return;
    }
    request
        .machine()
        .ask(node -> {
          request.tried();
          List<Answer> answers = listeners.stream().map(each -> each.reached(request)).toList();
          node.post(
              request.entries(),
              request.key(),
              outcome -> {
                answered(request, outcome);
                answers.forEach(answer -> answer.answered(outcome));
              });
        });
    if (triesLeft > 1) {
      world
          .timeline()
          .after(
              random.nextInt(RETRY_MILLIS),
              () -> {
                if (retries && (request.acknowledgement() == null || random.nextInt(4) == 0)) {
                  attempt(request, triesLeft - 1);
                }
              });
    }
  }

  private void answered(ClientRequest request, Outcome outcome) {
    world.note(request + ": " + outcome);
    switch (outcome) {
      case Outcome.Acknowledged answer -> request.acknowledged(answer, world.nowMillis());
      case Outcome.InFormerLog _ ->
          throw new IllegalStateException(request + " was never sent to an earlier key");
      case Outcome.NotDurable _ -> {}
      case Outcome.NotFresh(boolean earlierTryMayAppear) when earlierTryMayAppear ->
          request.refusedOneTry();
      case Outcome.KeyReused _, Outcome.NotFresh _, Outcome.OverAllowance _, Outcome.Overloaded _ ->
          request.refused();
    }
  }
}
