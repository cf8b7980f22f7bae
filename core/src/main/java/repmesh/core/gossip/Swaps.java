package repmesh.core.gossip;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.Hash;
import repmesh.core.host.Every;
import repmesh.core.host.Self;
import repmesh.core.roster.Reporter;
import repmesh.core.wire.Message;
import repmesh.core.wire.Message.Head;
import repmesh.core.wire.Message.Heads;

/**
 * Compares log heads with a few partners in other cells, chosen in private. A withheld page looks
 * like silence and a fork looks like a log, until someone else shows what they have. A node that is
 * short of CPU compares only its papers.
 */
public final class Swaps {
  private static final int PARTNERS = 3;

  /** The partners take turns, so that a withheld page is noticed soonest. */
  private static final long SWAP_MILLIS = 210 / PARTNERS;

  /** A page that a partner has is most often on its way here too, or waits for a bundle. */
  private static final long GRACE_MILLIS = 60;

  /** Papers that differ for this long are not merely on their way. */
  private static final long PAPERS_GRACE_MILLIS = 1_000;

  private static final long FORGET_MILLIS = 2_000;

  /** A partner is shown every head in full at first, and again after the longer of these. */
  private static final long IN_FULL_MILLIS = 2_000;

  private static final long IN_FULL_MILLIS_PER_HEAD = 3;

  private final Self self;
  private final Logs logs;
  private final Pulls pulls;
  private final Gaps gaps;
  private final Registry registry;
  private final Lateness lateness;

  private long swapAtMillis;

  private final Every rotate = new Every(2_000);
  private final IntList chosen = new IntArrayList();

  /** Those chosen, and those who chose this node. */
  private final Int2ObjectMap<Partner> partners = new Int2ObjectLinkedOpenHashMap<>();

  private final ArrayDeque<Shown> shown = new ArrayDeque<>();

  private int turn;

  private static final class Partner {
    long sentSerial;
    long inFullAtMillis;
    long heardAtMillis;
    long papersAgreedAtMillis;
  }

  private record Shown(int peer, Heads heads, long dueMillis) {}

  Swaps(Self self, Logs logs, Pulls pulls, Gaps gaps, Registry registry, Lateness lateness) {
    this.lateness = lateness;
    this.self = self;
    this.logs = logs;
    this.pulls = pulls;
    this.gaps = gaps;
    this.registry = registry;
  }

  void heads(int peer, Heads heads) {
    long now = self.uptimeMillis();
    Partner partner = partner(peer);
    partner.heardAtMillis = now;
    self.rations().charge(peer, 20L * (heads.heads().size() + self.directory().reporters().size()));
    if (!gaps.areManyShed()) {
      shown.add(
          new Shown(peer, ofKnownLogs(heads), now + graceMillis(self) + lateness.graceMillis()));
    }
    if (heads.papersDigest() == registry.digest()) {
      partner.papersAgreedAtMillis = now;
      registry.agreesWith(peer);
    } else if (now - partner.papersAgreedAtMillis >= PAPERS_GRACE_MILLIS) {
      partner.papersAgreedAtMillis = now;
      registry.sendAll(peer);
    }
    if (heads.wantsReply()) {
      send(peer, heads);
    }
  }

  /** How far behind the quickest peer an honest source may be with a page. */
  static long graceMillis(Self self) {
    return self.queueing().stretch(GRACE_MILLIS)
        + self.queueing().backoffMillis() / 4
        + Followers.bundleMillis(self);
  }

  void linkDown(int peer) {
    partners.remove(peer);
  }

  void tellPartners(Message message) {
    partners.keySet().forEach((int peer) -> self.send(peer, message));
  }

  /** Returns the uptime at which there is more to do. */
  long poll() {
    long now = self.uptimeMillis();
    while (!shown.isEmpty() && shown.getFirst().dueMillis() <= now) {
      compare(shown.removeFirst());
    }
    if (now >= swapAtMillis) {
      swapAtMillis =
          now
              + Math.max(
                  SWAP_MILLIS,
                  Math.max(self.queueing().millis() / 2, self.queueing().backoffMillis() / 4));
      choose(now);
      if (!chosen.isEmpty()) {
        send(chosen.getInt(Math.floorMod(turn++, chosen.size())), null);
      }
    }
    return shown.isEmpty() ? swapAtMillis : Math.min(swapAtMillis, shown.getFirst().dueMillis());
  }

  /** What waits to be compared is thus no larger than an honest peer's, however large the frame. */
  private Heads ofKnownLogs(Heads all) {
    int most = self.directory().reporters().size();
    if (all.heads().size() <= most) {
      return all;
    }
    List<Head> known =
        all.heads().stream().filter(head -> logs.counts(head.reporter())).limit(most).toList();
    return new Heads(all.salt(), known, all.brief(), all.papersDigest(), all.wantsReply());
  }

  private void choose(long now) {
    partners
        .values()
        .removeIf(partner ->
            now - partner.heardAtMillis
                > self.queueing().stretch(FORGET_MILLIS) + self.queueing().backoffMillis());
    chosen.removeIf((int peer) -> !partners.containsKey(peer));
    if (rotate.isDue(now) && chosen.size() == PARTNERS) {
      chosen.removeInt(0);
    }
    List<Reporter> seats = self.roster().seats();
    for (int tries = 0; tries < 4 * PARTNERS && chosen.size() < PARTNERS; tries++) {
      Reporter seat = seats.get(self.random().nextInt(seats.size()));
      if (self.directory().cells().cellOf(seat) != self.cell() && !chosen.contains(seat.number())) {
        chosen.add(seat.number());
        partner(seat.number());
      }
    }
  }

  /** Opens a swap, or answers {@code theirs}. */
  private void send(int peer, @Nullable Heads theirs) {
    Partner partner = partner(peer);
    long salt = self.random().nextLong();
    var heads = new ArrayList<Head>();
    long now = self.uptimeMillis();
    boolean brief = now < partner.inFullAtMillis;
    // Until there is a link, what is sent may be dropped, and serves only to dial.
    if (self.isLinked(peer) && !gaps.areManyShed()) {
      IntList changed = logs.changedAfter(brief ? partner.sentSerial : 0);
      for (int log : brief && theirs != null ? lessWhatTheyHave(changed, theirs) : changed) {
        long number = logs.reached(log);
        int fingerprint = fingerprint(salt, Objects.requireNonNull(logs.hash(log, number)));
        heads.add(new Head(log, brief ? number % Heads.BRIEF_MODULUS : number, fingerprint));
      }
      partner.sentSerial = logs.serial();
      if (!brief) {
        partner.inFullAtMillis =
            now + Math.max(IN_FULL_MILLIS, IN_FULL_MILLIS_PER_HEAD * heads.size());
      }
    }
    self.send(peer, new Heads(salt, heads, brief, registry.digest(), theirs == null));
  }

  /** Where both are at the same page, one comparison is enough. Both lists are in order. */
  private IntList lessWhatTheyHave(IntList changed, Heads theirs) {
    IntList rest = new IntArrayList();
    List<Head> heads = theirs.heads();
    int at = 0;
    for (int log : changed) {
      while (at < heads.size() && heads.get(at).reporter() < log) {
        at++;
      }
      if (at == heads.size()
          || heads.get(at).reporter() != log
          || numberOf(heads.get(at), theirs) != logs.reached(log)) {
        rest.add(log);
      }
    }
    return rest;
  }

  private void compare(Shown theirs) {
    for (Head head : theirs.heads().heads()) {
      int log = head.reporter();
      long number = numberOf(head, theirs.heads());
      if (number > logs.reached(log)) {
        if (logs.isFollowed(log) && !lateness.explains(self.nowMillis() - logs.stampMillis(log))) {
          gaps.want(theirs.peer(), log, number);
        }
      } else if (number > 0) {
        Hash ours = logs.hash(log, number);
        if (ours != null
            && fingerprint(theirs.heads().salt(), ours) != head.fingerprint()
            && logs.isFollowed(log)) {
          pulls.suspect(theirs.peer(), log, number);
        }
      }
    }
  }

  private long numberOf(Head head, Heads among) {
    return among.brief() ? nearest(head.number(), logs.reached(head.reporter())) : head.number();
  }

  /**
   * The page nearest to ours that a brief number may mean. If the two logs are too far apart for
   * that, the next swap in full shows it.
   */
  private static long nearest(long briefNumber, long reached) {
    long lowest = reached - Heads.BRIEF_MODULUS / 2;
    return lowest + Math.floorMod(briefNumber - lowest, Heads.BRIEF_MODULUS);
  }

  private Partner partner(int peer) {
    return partners.computeIfAbsent(
        peer,
        _ -> {
          var partner = new Partner();
          partner.heardAtMillis = self.uptimeMillis();
          partner.papersAgreedAtMillis = partner.heardAtMillis;
          return partner;
        });
  }

  /** Salted, so that a forker cannot search for two pages that look the same. */
  public static int fingerprint(long salt, Hash hash) {
    return (int) HashCommon.murmurHash3(HashCommon.murmurHash3(salt ^ hash.a()) ^ hash.b()) & 0xff;
  }
}
