package repmesh.core.route;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import repmesh.core.host.Clock;
import repmesh.core.host.Peers;
import repmesh.core.host.Timing;
import repmesh.core.membership.Membership;
import repmesh.core.roster.Directory;
import repmesh.core.roster.Reporter;
import repmesh.core.wire.MessageType;

/** A relay's half of the route: passes tagged frames on, unchecked, and many to a message. */
final class Forwarder {
  private final Peers peers;
  private final Membership membership;
  private final Clock clock;

  /** Apart, so that no stranger holds up the cell's receipts, and no read holds up a write. */
  private final ForwardBudget cellReceipts = new ForwardBudget(2);

  private final ForwardBudget writes = new ForwardBudget(4);
  private final ForwardBudget polls = new ForwardBudget(4);
  private final Map<Integer, List<TaggedFrame>> waiting = new TreeMap<>();
  private long dueMillis;

  Forwarder(Peers peers, Membership membership, Clock clock) {
    this.peers = peers;
    this.membership = membership;
    this.clock = clock;
  }

  void passOn(int sender, List<TaggedFrame> frames) {
    Directory directory = membership.directory();
    Reporter from = directory.find(sender);
    boolean isCellmate =
        from != null
            && directory.cells().cellOf(from)
                == directory.cells().cellOf(directory.get(peers.self()));
    for (TaggedFrame tagged : frames) {
      int to = tagged.node();
      MessageType type = MessageType.of(tagged.frame());
      if (type == null || to == peers.self() || to == sender || directory.find(to) == null) {
        continue;
      }
      List<TaggedFrame> before = waiting.get(to);
      boolean isRepeat = before != null && Arrays.equals(before.getLast().frame(), tagged.frame());
      int bytes =
          TaggedFrame.OVERHEAD_BYTES
              + tagged.frame().length / (isRepeat ? Router.HASHED_BYTES_PER_BYTE : 1);
      ForwardBudget budget =
          switch (type) {
            case RECEIPT -> isCellmate ? cellReceipts : writes;
            case STORE, ASK_RECEIPT, ASK_FINAL -> writes;
            default -> polls;
          };
      if (peers.mayServe(sender)
          && budget.spend(sender, to, bytes, seats(), clock.uptimeMillis())) {
        peers.charge(sender, bytes);
        waiting.computeIfAbsent(to, _ -> new ArrayList<>()).add(tagged.from(sender));
      }
    }
  }

  void tick() {
    Stream.of(cellReceipts, writes, polls).forEach(it -> it.tick(clock.uptimeMillis()));
  }

  /** The first frames after a lull go at once. Returns when to call again. */
  long poll() {
    if (!waiting.isEmpty() && clock.uptimeMillis() >= dueMillis) {
      waiting.forEach((to, frames) -> Forward.all(true, frames).forEach(it -> peers.send(to, it)));
      waiting.clear();
      dueMillis = clock.uptimeMillis() + Timing.forwardMillis(seats());
    }
    return waiting.isEmpty() ? Long.MAX_VALUE : dueMillis;
  }

  private int seats() {
    return membership.directory().roster().rows().size();
  }
}
