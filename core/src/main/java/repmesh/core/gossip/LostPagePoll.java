package repmesh.core.gossip;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import repmesh.core.host.Every;
import repmesh.core.host.Peers;
import repmesh.core.host.Timing;
import repmesh.core.membership.Membership;
import repmesh.core.roster.Reporter;

/**
 * Asks every seat in turn for marked pages that no holder has served, and gives up those that all
 * lack. One seat that does not answer may have the only copy, so it ends the poll.
 */
final class LostPagePoll {
  private static final int MAX_GAPS = 256;

  private final Peers peers;
  private final Membership membership;
  private final HeardLogs logs;
  private final AwaitedPages awaited;
  private final Patience patience;
  private final RandomGenerator random;
  private final Every polls = new Every(Timing.SPREAD_MILLIS / 2);

  /** The oldest gaps of some logs, since a log is given up from its start. Empty between polls. */
  private final List<PageGap> gaps = new ArrayList<>();

  /** The first has been asked. */
  private List<Reporter> seatsLeft = List.of();

  private long nonce;
  private long askedMillis;

  LostPagePoll(
      Peers peers,
      Membership membership,
      HeardLogs logs,
      AwaitedPages awaited,
      Patience patience,
      RandomGenerator random) {
    this.peers = peers;
    this.membership = membership;
    this.logs = logs;
    this.awaited = awaited;
    this.patience = patience;
    this.random = random;
  }

  /** {@code unserved}: the logs whose holders have all been asked in vain. */
  void round(Supplier<IntStream> unserved) {
    if (patience.hasTimedOut(askedMillis)) {
      gaps.clear();
    }
    if (!gaps.isEmpty() || !polls.isDue(patience.nowMillis())) {
      return;
    }
    // In any order, or logs that liars keep open would take all the room.
    var lacking = new ArrayList<>(unserved.get().boxed().toList());
    Collections.shuffle(lacking, random);
    for (int i = 0; i < lacking.size() && gaps.size() < MAX_GAPS; i++) {
      awaited.missing(lacking.get(i), Integer.MAX_VALUE).reversed().stream()
          .limit(MAX_GAPS - gaps.size())
          .forEachOrdered(gaps::add);
    }
    seatsLeft = membership.directory().roster().listed();
    if (gaps.isEmpty() || seatsLeft.stream().anyMatch(seat -> logs.isSilent(seat.number()))) {
      gaps.clear();
    } else {
      askNext();
    }
  }

  boolean awaits(int peer, GossipMessage.Refilled answer) {
    return !gaps.isEmpty() && answer.nonce() == nonce && peer == seatsLeft.getFirst().number();
  }

  void answered(int peer, GossipMessage.Refilled answer) {
    if (!awaits(peer, answer)) {
      return;
    }
    // A full answer says nothing of the rest.
    boolean isFull = answer.isFull();
    gaps.removeIf(gap ->
        isFull || answer.pages().stream().anyMatch(page -> page.reporter() == gap.reporter()));
    seatsLeft = seatsLeft.subList(1, seatsLeft.size());
    if (seatsLeft.isEmpty()) {
      gaps.forEach(gap -> logs.of(gap.reporter()).giveUp(gap.last()));
      gaps.clear();
    } else if (!gaps.isEmpty()) {
      askNext();
    }
  }

  private void askNext() {
    nonce = random.nextLong();
    askedMillis = patience.nowMillis();
    peers.send(
        seatsLeft.getFirst().number(),
        new GossipMessage.AskRefill(nonce, logs.horizonMillis(), List.copyOf(gaps)));
  }
}
