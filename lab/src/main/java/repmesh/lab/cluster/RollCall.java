package repmesh.lab.cluster;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Gatherers;

/** Asks many nodes at once how they are, and waits for them. */
final class RollCall {
  private static final int PROBES_AT_ONCE = 64;

  private final Processes processes;

  RollCall(Processes processes) {
    this.processes = processes;
  }

  /** JVMs that start together share the cores. */
  static Duration patience(int nodes) {
    return Duration.ofSeconds(90 + 10L * nodes / Runtime.getRuntime().availableProcessors());
  }

  List<String> conditions(List<Member> members) {
    return inParallel(members, this::condition);
  }

  void awaitAnswerOrEnd(List<Member> members) {
    List<Member> running = members.stream().filter(processes::isRunning).toList();
    await(
        running,
        "answer",
        patience(running.size()),
        member -> !processes.isRunning(member) || isHere(member));
  }

  void awaitListening(List<Member> members) {
    await(members, "listen", patience(members.size()), whileAlive(this::isHere));
  }

  void awaitFresh(List<Member> members, Duration limit) {
    await(members, "become fresh", limit, whileAlive(this::isFresh));
  }

  /** Fails at once, rather than at the time limit, when a node that was just started gives up. */
  private Predicate<Member> whileAlive(Predicate<Member> reached) {
    return member -> {
      processes.checkAlive(member);
      return reached.test(member);
    };
  }

  private boolean isHere(Member member) {
    return processes.isPaused(member) || new Api(member).probe().isPresent();
  }

  private boolean isFresh(Member member) {
    return new Api(member).probe().equals(Optional.of("fresh"));
  }

  private String condition(Member member) {
    if (processes.isPaused(member)) {
      return "paused";
    }
    return new Api(member)
        .probe()
        .orElseGet(() -> member.pid() == 0 || processes.isRunning(member) ? "silent" : "dead");
  }

  private void await(List<Member> members, String goal, Duration limit, Predicate<Member> reached) {
    var late = new ArrayList<>(members);
    if (!Wait.until(limit, () -> dropThoseWho(reached, late).isEmpty())) {
      Member first = late.getFirst();
      throw new ClusterException(
          "%d of %d nodes did not %s in %d s; %s is %s%s"
              .formatted(
                  late.size(),
                  members.size(),
                  goal,
                  limit.toSeconds(),
                  first.name(),
                  condition(first),
                  processes.lastWords(first.name())));
    }
  }

  private static List<Member> dropThoseWho(Predicate<Member> reached, List<Member> late) {
    List<Optional<Member>> still =
        inParallel(late, member -> Optional.of(member).filter(reached.negate()));
    late.clear();
    still.forEach(member -> member.ifPresent(late::add));
    return late;
  }

  private static <T> List<T> inParallel(List<Member> members, Function<Member, T> ask) {
    return members.stream().gather(Gatherers.mapConcurrent(PROBES_AT_ONCE, ask)).toList();
  }
}
