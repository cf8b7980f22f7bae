package repmesh.core.outcome;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import repmesh.core.credibility.LateOutcome;
import repmesh.core.host.Peers;
import repmesh.core.log.Page;
import repmesh.core.log.PageHeader;
import repmesh.core.log.PageStore;
import repmesh.core.log.StoredPage;
import repmesh.core.route.Router;
import repmesh.core.wire.MessageType;

/**
 * What this node's disk proves, for others to read from where they left off. An outcome moves to
 * the end whenever it gains a find.
 */
final class FindList {
  private static final int ANSWER_BYTES = 128 << 10;

  /** Positions follow the mesh's time, so those of a restarted node come after all its old ones. */
  private static final int POSITIONS_PER_MILLI = 4_096;

  private static final class Listed {
    /** By each claim, the log and the page's number of its earliest find, in one. */
    final Int2LongMap places = new Int2LongOpenHashMap(2);

    /** By each claim, the code of its earliest find. */
    final Int2LongMap codes = new Int2LongOpenHashMap(2);

    long position;
  }

  private final Peers peers;
  private final Router router;
  private final PageStore pages;
  private final Map<LateOutcome, Listed> byOutcome = new TreeMap<>();
  private final NavigableMap<Long, LateOutcome> byPosition = new TreeMap<>();
  private long lastPosition;
  private ListEnd end = ListEnd.NONE;

  FindList(Peers peers, Router router, PageStore pages) {
    this.peers = peers;
    this.router = router;
    this.pages = pages;
    peers.on(MessageType.ASK_FINDS, AskFinds::read, this::answer);
  }

  void add(Find find, Page page, long nowMillis) {
    Listed listed = byOutcome.computeIfAbsent(find.outcome(), _ -> new Listed());
    long earliest = listed.codes.getOrDefault(find.verdict().claim(), Long.MAX_VALUE);
    if (find.code() <= earliest) {
      listed.places.put(find.verdict().claim(), page.reporter() * PageHeader.LIMIT + page.number());
    }
    if (find.code() < earliest) {
      listed.codes.put(find.verdict().claim(), find.code());
      byPosition.remove(listed.position);
      lastPosition = Math.max(lastPosition + 1, nowMillis * POSITIONS_PER_MILLI);
      listed.position = lastPosition;
      byPosition.put(lastPosition, find.outcome());
    }
  }

  void keepOnly(Set<LateOutcome> outcomes) {
    byOutcome.keySet().retainAll(outcomes);
    byPosition.values().retainAll(outcomes);
  }

  void searchedUntil(long millis) {
    end = new ListEnd(millis, byPosition.isEmpty() ? 0 : byPosition.lastKey());
  }

  /** As of the last pass, so that nobody reads the list again and again during one. */
  ListEnd end() {
    return end;
  }

  private void answer(int peer, AskFinds ask) {
    if (peers.mayServe(peer)) {
      Finds answer = ask.wanted().isEmpty() ? rows(ask) : proofs(ask);
      if (peer != peers.self()) {
        peers.charge(peer, answer.toFrame().length);
      }
      router.answer(peer, answer);
    }
  }

  private Finds rows(AskFinds ask) {
    var rows = new ArrayList<Finds.Row>();
    int finds = 0;
    for (LateOutcome outcome : byPosition.tailMap(ask.afterPosition(), false).values()) {
      if (finds >= Finds.LISTED) {
        return new Finds(ask.id(), List.of(), rows, null);
      }
      Listed listed = Objects.requireNonNull(byOutcome.get(outcome));
      rows.add(new Finds.Row(listed.position, outcome, List.copyOf(listed.codes.values())));
      finds += listed.places.size();
    }
    return new Finds(ask.id(), List.of(), rows, end);
  }

  private Finds proofs(AskFinds ask) {
    var sent = new TreeSet<Long>();
    var proofs = new ArrayList<Optional<Page>>();
    for (int bytes = 0; bytes < ANSWER_BYTES && proofs.size() < ask.wanted().size(); ) {
      Find find = ask.wanted().get(proofs.size());
      Listed listed = byOutcome.get(find.outcome());
      int claim = find.verdict().claim();
      long place =
          listed == null || listed.codes.get(claim) != find.code() ? 0 : listed.places.get(claim);
      proofs.add(place != 0 && sent.add(place) ? pageAt(place) : Optional.empty());
      bytes += proofs.getLast().map(page -> page.content().length).orElse(0);
    }
    return new Finds(ask.id(), proofs, List.of(), null);
  }

  private Optional<Page> pageAt(long place) {
    int log = (int) Long.divideUnsigned(place, PageHeader.LIMIT);
    return Optional.ofNullable(pages.get(log, place & (PageHeader.LIMIT - 1)))
        .map(StoredPage::page);
  }
}
