package repmesh.core.route;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMaps;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import repmesh.core.gossip.PagePace;
import repmesh.core.host.Clock;
import repmesh.core.host.Peers;
import repmesh.core.membership.Membership;
import repmesh.core.roster.Cells;
import repmesh.core.roster.Directory;
import repmesh.core.roster.Reporter;
import repmesh.core.wire.MessageType;

/** A relay's half of the route: passes tagged frames on, unchecked, and many to a message. */
final class Forwarder {
  private final Peers peers;
  private final Membership membership;
  private final Clock clock;
  private final PagePace pace;

  /** Apart, so that no stranger holds up the cell's receipts, and no read holds up a write. */
  private final ForwardBudget cellReceipts = new ForwardBudget(2);

  private final ForwardBudget writes = new ForwardBudget(4);
  private final ForwardBudget polls = new ForwardBudget(4);
  private final Int2ObjectMap<Gathering> waiting = new Int2ObjectLinkedOpenHashMap<>();

  Forwarder(Peers peers, Membership membership, Clock clock, PagePace pace) {
    this.pace = pace;
    this.peers = peers;
    this.membership = membership;
    this.clock = clock;
  }

  /**
   * The author has sent a page to relay. Those whom it witnesses answer it over their own links.
   */
  void awaitReceipts(int author) {
    Directory directory = membership.directory();
    Cells cells = directory.cells();
    int authorsCell = cells.cellOf(directory.get(author));
    int receipts = 0;
    for (int seat : cells.members(cells.cellOf(directory.get(peers.self())))) {
      if (seat != peers.self() && peers.isUp(seat) && cells.witness(authorsCell, seat) != author) {
        receipts++;
      }
    }
    gatheringFor(author).await(receipts, clock.uptimeMillis());
  }

  void passOn(int sender, List<TaggedFrame> frames) {
    Directory directory = membership.directory();
    Reporter from = directory.find(sender);
    boolean isCellmate =
        from != null
            && directory.cells().cellOf(from)
                == directory.cells().cellOf(directory.get(peers.self()));
    long nowMillis = clock.uptimeMillis();
    for (TaggedFrame tagged : frames) {
      int to = tagged.node();
      MessageType type = MessageType.of(tagged.frame());
      if (type == null || to == peers.self() || to == sender || directory.find(to) == null) {
        continue;
      }
      Gathering gathering = gatheringFor(to);
      boolean isRepeat = gathering.endsWith(tagged.frame());
      int bytes =
          TaggedFrame.OVERHEAD_BYTES
              + tagged.frame().length / (isRepeat ? Router.HASHED_BYTES_PER_BYTE : 1);
      ForwardBudget budget =
          switch (type) {
            case RECEIPT -> isCellmate ? cellReceipts : writes;
            case STORE, ASK_RECEIPT, ASK_FINAL -> writes;
            default -> polls;
          };
      if (peers.mayServe(sender) && budget.spend(sender, to, bytes, seats(), nowMillis)) {
        peers.charge(sender, bytes);
        boolean isCellReceipt = isCellmate && type == MessageType.RECEIPT;
        gathering.add(tagged.from(sender), isCellReceipt, seats(), nowMillis);
      }
    }
  }

  void tick() {
    Stream.of(cellReceipts, writes, polls).forEach(it -> it.tick(clock.uptimeMillis()));
    waiting.values().removeIf(it -> it.isIdle(clock.uptimeMillis()));
  }

  /** Returns when to call again, for the nodes whose frames do not wait for a bundle. */
  long poll(IntPredicate awaitsBundle) {
    long nowMillis = clock.uptimeMillis();
    long dueMillis = Long.MAX_VALUE;
    for (var each : Int2ObjectMaps.fastIterable(waiting)) {
      Gathering gathering = each.getValue();
      int to = each.getIntKey();
      if (gathering.dueMillis() > nowMillis) {
        dueMillis = Math.min(dueMillis, gathering.dueMillis());
      } else if (!awaitsBundle.test(to)) {
        gathering.take(seats(), nowMillis).forEach(it -> peers.send(to, it));
      }
    }
    return dueMillis;
  }

  private Gathering gatheringFor(int node) {
    return waiting.computeIfAbsent(node, _ -> new Gathering(pace.setMillis()));
  }

  private int seats() {
    return membership.directory().roster().rows().size();
  }
}
