package repmesh.lab.sim.check;

import static repmesh.lab.sim.check.Invariant.ACKNOWLEDGED_IS_NEVER_LOST_OR_ALTERED;
import static repmesh.lab.sim.check.Invariant.ACKNOWLEDGED_MEANS_ON_THREE_DISKS;
import static repmesh.lab.sim.check.Invariant.A_REQUEST_IS_LOGGED_WHOLE_AND_ONCE;
import static repmesh.lab.sim.check.Invariant.LOGS_ARE_GAP_FREE_AND_THE_SAME_EVERYWHERE;
import static repmesh.lab.sim.check.Invariant.NO_HONEST_NODE_FORKS;
import static repmesh.lab.sim.check.Invariant.NO_HONEST_NODE_IS_BRANDED;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.Hash;
import repmesh.core.log.entry.Entry;
import repmesh.core.replication.Outcome;
import repmesh.lab.reference.Promises;
import repmesh.lab.sim.client.ClientRequest;
import repmesh.lab.sim.client.Clients;
import repmesh.lab.sim.world.OpenedPage;
import repmesh.lab.sim.world.PagePlace;
import repmesh.lab.sim.world.SimulatedMachine;
import repmesh.lab.sim.world.Watcher;
import repmesh.lab.sim.world.World;

/** Promise 1. Keeps the one true copy of each honest log, from the seals that its key signed. */
final class CustodyCheck implements Watcher, Clients.Listener {
  static final int COPIES = Promises.COPIES;
  private static final int KEEPERS = 5;

  record AcknowledgedPage(SimulatedMachine author, long number) {}

  /** A sealed page, and every disk that it has ever been durable on. */
  private static final class Sealed {
    final PagePlace header;
    long acknowledgedMillis = Long.MAX_VALUE;

    /** With the time at which each last stored it. */
    final Map<SimulatedMachine, Long> holders = new HashMap<>();

    /** Those that have stored a thief's page in its place, and not this one since. */
    final Set<SimulatedMachine> dupes = new HashSet<>();

    /** Those that stored it in reach of most, before its key was retired. A closing hears them. */
    final Set<SimulatedMachine> inTime = new HashSet<>();

    byte @Nullable [] bytes;
    List<Entry> entries = List.of();

    Sealed(PagePlace header) {
      this.header = header;
    }
  }

  private final World world;
  private final Consumer<OpenedPage> onFirstCopy;
  private final Map<SimulatedMachine, List<Sealed>> logs = new LinkedHashMap<>();
  private final Map<Entry, ClientRequest> requestsByMarker = new HashMap<>();

  private final Map<SimulatedMachine, Long> archivedUpTo = new HashMap<>();
  private final Set<ClientRequest> logged = new HashSet<>();

  /** An author, and a node that a cut kept from its last true pages. */
  private final Set<List<SimulatedMachine>> keptFrom = new HashSet<>();

  CustodyCheck(World world, Consumer<OpenedPage> onFirstCopy) {
    this.world = world;
    this.onFirstCopy = onFirstCopy;
  }

  @Override
  public void signed(SimulatedMachine author, PagePlace header, boolean wasFresh) {
    if (!author.isHonest()) {
      return;
    }
    List<Sealed> log = log(author);
    if (header.number() <= log.size()) {
      if (!page(author, header.number()).header.equals(header)) {
        throw NO_HONEST_NODE_FORKS.broken(author + " sealed a second page " + header.number());
      }
      return;
    }
    PagePlace last =
        log.isEmpty()
            ? new PagePlace(author.number(), 0, 1, 0, Hash.NONE, Hash.NONE)
            : log.getLast().header;
    if (header.number() != last.number() + 1
        || header.firstSeq() != last.nextSeq()
        || !(log.isEmpty() || header.previous().equals(last.hash()))) {
      throw LOGS_ARE_GAP_FREE_AND_THE_SAME_EVERYWHERE.broken(
          author + " sealed page " + header.number() + ", which does not follow its last");
    }
    log.add(new Sealed(header));
  }

  @Override
  public void stored(SimulatedMachine holder, int reporter, long number, byte[] bytes) {
    if (!world.isHonest(reporter)) {
      storedOfACapturedLog(holder, reporter, number, bytes);
      return;
    }
    SimulatedMachine author = world.machine(reporter);
    Sealed sealed = number <= log(author).size() ? page(author, number) : null;
    if (sealed != null && sealed.bytes == null) {
      OpenedPage page = OpenedPage.of(bytes);
      if (page.place().equals(sealed.header)) {
        sealed.bytes = bytes;
        sealed.entries = page.entries().get();
        checkRequestsIn(sealed.entries, author);
        onFirstCopy.accept(page);
      }
    }
    if (sealed == null || !Arrays.equals(sealed.bytes, bytes)) {
      throw LOGS_ARE_GAP_FREE_AND_THE_SAME_EVERYWHERE.broken(
          holder + " stored a page " + number + " that " + author + " never sealed");
    }
    sealed.holders.put(holder, world.nowMillis());
    if (sealed.acknowledgedMillis == Long.MAX_VALUE
        && !world.isRetired(author)
        && joinsMost(holder)) {
      sealed.inTime.add(holder);
    }
  }

  private void storedOfACapturedLog(
      SimulatedMachine holder, int reporter, long number, byte[] bytes) {
    for (SimulatedMachine author : logs.keySet()) {
      if (author.number() != reporter || number < 1 || number > promised(author).size()) {
        continue;
      }
      Sealed page = page(author, number);
      if (Arrays.equals(page.bytes, bytes)) {
        page.holders.put(holder, world.nowMillis());
        page.dupes.remove(holder);
      } else if (holder.isHonest() && !OpenedPage.of(bytes).place().equals(page.header)) {
        if (page.holders.containsKey(holder) || !keptFrom.contains(List.of(author, holder))) {
          throw ACKNOWLEDGED_IS_NEVER_LOST_OR_ALTERED.broken(
              "%s stored another page %d than %s had sealed before its capture"
                  .formatted(holder, number, author));
        }
        page.dupes.add(holder);
      }
    }
  }

  @Override
  public void posted(ClientRequest request) {
    requestsByMarker.put(request.entries().getFirst(), request);
  }

  @Override
  public Clients.Answer reached(ClientRequest request) {
    return outcome -> {
      if (outcome instanceof Outcome.Acknowledged acknowledged) {
        checkAcknowledged(request, acknowledged);
      } else if (outcome instanceof Outcome.KeyReused) {
        throw A_REQUEST_IS_LOGGED_WHOLE_AND_ONCE.broken("a retry of " + request + " was refused");
      } else if (request.wasRefused() && logged.contains(request)) {
        throw A_REQUEST_IS_LOGGED_WHOLE_AND_ONCE.broken(request + " was logged, yet refused");
      }
    };
  }

  void keptFrom(SimulatedMachine author, List<SimulatedMachine> nodes) {
    nodes.forEach(node -> keptFrom.add(List.of(author, node)));
  }

  /** The mesh has settled after that cut, so every node can know the true pages. */
  void reunited() {
    keptFrom.clear();
  }

  /** A thief's page under its number is no copy of it. */
  boolean keeps(SimulatedMachine holder, AcknowledgedPage page) {
    return keeps(holder, page(page.author, page.number));
  }

  private static boolean keeps(SimulatedMachine holder, Sealed page) {
    return holder.disk().keeps(page.header.reporter(), page.header.number())
        && !page.dupes.contains(holder);
  }

  /** The page that has those entries. */
  long pageOf(SimulatedMachine author, Outcome.Acknowledged answer) {
    return 1 + log(author).stream().filter(it -> it.header.nextSeq() <= answer.firstSeq()).count();
  }

  void checkNobodyIsBranded(SimulatedMachine judge) {
    for (int reporter : judge.core().status().forked()) {
      if (world.isHonest(reporter)) {
        throw NO_HONEST_NODE_IS_BRANDED.broken(judge + " says that node " + reporter + " forked");
      }
    }
  }

  /** The pages of the wanted logs that were acknowledged before then. */
  List<AcknowledgedPage> acknowledgedBefore(long millis, Predicate<SimulatedMachine> isWanted) {
    return logs.keySet().stream()
        .filter(isWanted)
        .flatMap(author ->
            log(author).stream()
                .filter(page -> page.acknowledgedMillis < millis && !isArchived(author, page))
                .map(page -> new AcknowledgedPage(author, page.header.number())))
        .toList();
  }

  /** Whether the request is on a disk, in that page of its log or an earlier one. */
  boolean isLoggedBy(ClientRequest request, long lastPage) {
    return log(request.machine()).stream()
        .limit(lastPage)
        .anyMatch(page -> page.entries.contains(request.entries().getFirst()));
  }

  /** When the holder last stored the page, or 0. */
  long storedMillis(AcknowledgedPage page, SimulatedMachine holder) {
    return page(page.author, page.number).holders.getOrDefault(holder, 0L);
  }

  /** After a lost disk, a node can write again only once it has fetched its own last page. */
  boolean holdsItsTail(SimulatedMachine author) {
    return author.disk().vault().highest(author.number())
        >= logs.getOrDefault(author, List.of()).size();
  }

  /** No disk need keep those pages any more. None may ever hold others in their place. */
  void archived(SimulatedMachine author, long upTo) {
    archivedUpTo.put(author, upTo);
  }

  int archivedEntries(SimulatedMachine author) {
    return log(author).stream()
        .filter(page -> isArchived(author, page))
        .mapToInt(page -> page.header.entryCount())
        .sum();
  }

  private boolean isArchived(SimulatedMachine author, Sealed page) {
    return page.header.number() <= archivedUpTo.getOrDefault(author, 0L);
  }

  List<SimulatedMachine> authors() {
    return List.copyOf(logs.keySet());
  }

  /** The entries of a log, up to the first page that is on no disk yet. */
  List<Entry> entries(SimulatedMachine author) {
    return promised(author).stream()
        .takeWhile(page -> page.bytes != null && !leftWithItsKey(author, page))
        .flatMap(page -> page.entries.stream())
        .toList();
  }

  /**
   * Describes a page with entries that is on fewer than five honest disks, if it can have five, or
   * on fewer than three disks of any kind.
   */
  Optional<String> shortOfCopies() {
    List<SimulatedMachine> keepers = world.honestMembers();
    for (SimulatedMachine author : authors()) {
      long wanted =
          world.witnessesOf(author).stream()
              .filter(SimulatedMachine::isHonest)
              .limit(KEEPERS)
              .count();
      for (Sealed page : promised(author)) {
        if (page.entries.isEmpty() || isArchived(author, page) || leftWithItsKey(author, page)) {
          continue;
        }
        long number = page.header.number();
        List<SimulatedMachine> found = keepers.stream().filter(it -> keeps(it, page)).toList();
        long anywhere = world.members().stream().filter(it -> keeps(it, page)).count();
        if (found.size() < wanted || anywhere < COPIES) {
          return Optional.of("page %d of %s is kept only by %s".formatted(number, author, found));
        }
      }
    }
    return Optional.empty();
  }

  /** A key's last page may be sealed as the key is retired. It was never acknowledged then. */
  private boolean leftWithItsKey(SimulatedMachine author, Sealed page) {
    return world.isRetired(author)
        && page.header.number()
            > log(author).stream()
                .filter(this::wasStored)
                .mapToLong(it -> it.header.number())
                .max()
                .orElse(0);
  }

  /** A node signs a page before any other seat has it. */
  private boolean wasStored(Sealed page) {
    return page.acknowledgedMillis != Long.MAX_VALUE
        || (page.holders.size() >= COPIES
            && (2 * page.holders.size() > world.everSeated().size()
                || honestSeatsKeeping(page) > Promises.mostLiars(world.seats().size())));
  }

  private boolean joinsMost(SimulatedMachine holder) {
    List<SimulatedMachine> seats = world.seats();
    return 2 * seats.stream().filter(it -> world.network().joins(holder, it)).count()
        > seats.size();
  }

  private long honestSeatsKeeping(Sealed page) {
    return world.seats().stream()
        .filter(page.inTime::contains)
        .filter(seat -> seat.isHonest() && keeps(seat, page))
        .count();
  }

  private void checkRequestsIn(List<Entry> entries, SimulatedMachine author) {
    for (int at = 0; at < entries.size(); ) {
      ClientRequest request = requestsByMarker.get(entries.get(at));
      if (request == null || !request.machine().equals(author) || !isAt(entries, at, request)) {
        throw A_REQUEST_IS_LOGGED_WHOLE_AND_ONCE.broken(
            author + " logged " + entries.get(at) + " as part of no whole request");
      }
      if (request.wasRefused()) {
        throw A_REQUEST_IS_LOGGED_WHOLE_AND_ONCE.broken(request + " was refused, yet logged");
      }
      if (!logged.add(request)) {
        throw A_REQUEST_IS_LOGGED_WHOLE_AND_ONCE.broken(request + " was logged twice");
      }
      at += request.entries().size();
    }
  }

  private void checkAcknowledged(ClientRequest request, Outcome.Acknowledged answer) {
    Sealed page =
        log(request.machine()).reversed().stream()
            .filter(it -> it.header.firstSeq() <= answer.firstSeq())
            .filter(it -> answer.lastSeq() < it.header.nextSeq())
            .findFirst()
            .orElseThrow(
                () -> ACKNOWLEDGED_MEANS_ON_THREE_DISKS.broken(request + " is in no sealed page"));
    if (page.holders.size() < COPIES) {
      throw ACKNOWLEDGED_MEANS_ON_THREE_DISKS.broken(
          "%s was acknowledged with page %d on %d disks"
              .formatted(request, page.header.number(), page.holders.size()));
    }
    page.acknowledgedMillis = Math.min(page.acknowledgedMillis, world.nowMillis());
    if (answer.lastSeq() - answer.firstSeq() + 1 != request.entries().size()
        || !isAt(page.entries, (int) (answer.firstSeq() - page.header.firstSeq()), request)) {
      throw ACKNOWLEDGED_IS_NEVER_LOST_OR_ALTERED.broken(request + " is not at " + answer);
    }
  }

  private static boolean isAt(List<Entry> entries, int at, ClientRequest request) {
    int end = at + request.entries().size();
    return end <= entries.size() && entries.subList(at, end).equals(request.entries());
  }

  private Sealed page(SimulatedMachine author, long number) {
    return log(author).get((int) number - 1);
  }

  /** All of an honest log, and a captured seat's up to the last page that was acknowledged. */
  private List<Sealed> promised(SimulatedMachine author) {
    List<Sealed> log = log(author);
    int end = log.size();
    while (!author.isHonest() && end > 0 && log.get(end - 1).acknowledgedMillis == Long.MAX_VALUE) {
      end--;
    }
    return log.subList(0, end);
  }

  private List<Sealed> log(SimulatedMachine author) {
    return logs.computeIfAbsent(author, _ -> new ArrayList<>());
  }
}
