package repmesh.lab.adversary;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import repmesh.core.certification.Claim;
import repmesh.core.certification.ClaimId;
import repmesh.core.certification.ClaimRef;
import repmesh.core.certification.Finding;
import repmesh.core.certification.Vote;
import repmesh.core.evidence.Stance;
import repmesh.core.host.Timing;
import repmesh.core.log.Heartbeat;
import repmesh.core.log.Page;
import repmesh.core.log.Sections;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.roster.Rules;
import repmesh.core.sync.CeilingTime;

/** What any of the liars has heard lately. */
final class Overheard {
  private static final int KEPT = 512;
  private static final int NEWS_KEPT = 24;
  private static final int NOTABLE_CONFIDENCE = 30;

  private final Map<ClaimId, Claim> claims = new LinkedHashMap<>();
  private final Map<Integer, Heartbeat> newest = new TreeMap<>();
  private final Map<Integer, Long> lastPage = new HashMap<>();
  private final List<Heartbeat> endorsing = new ArrayList<>();
  private final List<Finding.Quorum> news = new ArrayList<>();
  private long spanMillis = Rules.DEFAULT.spanMillis();
  private long floorMillis = Timing.NEVER;

  /** As an honest seat would state it. */
  Finding.Quorum quorum(Stance stance, Prefix prefix, long millis) {
    return new Finding.Quorum(stance, prefix, millis, spanMillis);
  }

  static ClaimRef whole(Claim claim) {
    var mask = new BitSet();
    mask.set(0, claim.findingCount());
    return new ClaimRef(claim.id(), mask);
  }

  static Vote voteIn(@Nullable Heartbeat heartbeat) {
    Vote vote =
        heartbeat == null ? null : heartbeat.sections().get(Sections.Tag.CERTIFICATION, Vote::read);
    return vote != null ? vote : new Vote(Timing.NEVER, List.of(), List.of(), List.of());
  }

  /** What it endorses or counts. */
  static List<ClaimRef> pendingIn(Heartbeat heartbeat) {
    Vote vote = voteIn(heartbeat);
    return Stream.concat(vote.endorsed().stream(), vote.counted().stream()).toList();
  }

  void add(Claim claim) {
    if (claims.put(claim.id(), claim) == null) {
      for (Finding finding : claim.findings()) {
        if (finding instanceof Finding.Quorum quorum && quorum.spanMillis() > 0) {
          spanMillis = quorum.spanMillis();
        }
      }
    }
    if (claims.size() > KEPT) {
      claims.remove(claims.keySet().iterator().next());
    }
  }

  /** Tells whether it is new. */
  boolean add(Heartbeat heartbeat) {
    Heartbeat before = newest.get(heartbeat.reporter());
    if (before == null || before.stampMillis() < heartbeat.stampMillis()) {
      newest.put(heartbeat.reporter(), heartbeat);
      if (!pendingIn(heartbeat).isEmpty()) {
        keep(endorsing, heartbeat, KEPT);
      }
      return true;
    }
    return false;
  }

  /** Returns what is worth joining in the page, the first time that it is heard. */
  List<Entry> add(Page page) {
    if (page.number() <= lastPage.getOrDefault(page.reporter(), 0L)) {
      return List.of();
    }
    lastPage.put(page.reporter(), page.number());
    List<Entry> notable =
        page.entries().stream().filter(entry -> entry.confidence() >= NOTABLE_CONFIDENCE).toList();
    for (Entry entry : notable) {
      if (entry.kind().isVerdict()) {
        Stance stance = entry.kind() == Kind.ATTACK ? Stance.ATTACK : Stance.CLEAR;
        keep(news, quorum(stance, entry.prefix(), page.stampMillis()), NEWS_KEPT);
      }
    }
    return notable;
  }

  /** Tells whether it is new. */
  boolean addHonest(Claim claim) {
    boolean isNew = !claims.containsKey(claim.id());
    add(claim);
    floorMillis = claim.floorMillis();
    return isNew;
  }

  /** That of the last honest claim. */
  long floorMillis() {
    return floorMillis;
  }

  List<Claim> claims() {
    return List.copyOf(claims.values());
  }

  List<Heartbeat> endorsing() {
    return endorsing;
  }

  /** A quorum's time is that of one of its verdicts, so these include every quorum that is new. */
  List<Finding.Quorum> news() {
    return news;
  }

  @Nullable Claim claim(ClaimId id) {
    return claims.get(id);
  }

  /** Of each honest seat, in their order. */
  Collection<Heartbeat> newest() {
    return newest.values();
  }

  List<CeilingTime> ceilingTimesOf(int seat) {
    Heartbeat heartbeat = newest.get(seat);
    return heartbeat == null ? List.of() : CeilingTime.in(heartbeat);
  }

  Vote voteOf(int seat) {
    return voteIn(newest.get(seat));
  }

  static <T> void keep(List<T> list, T next, int most) {
    list.add(next);
    if (list.size() > most) {
      list.removeFirst();
    }
  }
}
