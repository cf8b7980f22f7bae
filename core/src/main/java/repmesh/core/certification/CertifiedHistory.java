package repmesh.core.certification;

import static repmesh.core.host.Timing.NEVER;

import java.util.BitSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import repmesh.core.credibility.CertifiedDebts;
import repmesh.core.log.HeapBudget;
import repmesh.core.roster.Rules;

/**
 * The certified claims that this node holds. With each it holds all its ancestors since the floor.
 */
final class CertifiedHistory {
  /** Hears each finding once, as it is certified. */
  interface Listener {
    void certified(Finding finding, long turnMillis);
  }

  /** Decoded, with its hash and its mask. */
  private static final long PARENT_BYTES = 160;

  /** {@code covered} is what of the certified findings a certified child names. */
  private record Held(Claim claim, BitSet certified, BitSet covered) {}

  private final NavigableMap<ClaimId, Held> held = new TreeMap<>();
  private final NavigableSet<ClaimId> tips = new TreeSet<>();
  private final NavigableSet<Long> minutes = new TreeSet<>();

  /** The newest turn that has certified a block of each span. */
  private final NavigableMap<Long, Long> turnsBySpan = new TreeMap<>();

  private final long leastKeptMillis;
  private final Listener listener;
  private long floorMillis = NEVER;
  private long version;
  private long heldBytes;

  CertifiedHistory(Rules rules, Listener listener) {
    this.leastKeptMillis = Math.max(rules.spanMillis(), rules.memoryMillis());
    this.listener = listener;
  }

  /** Grows with each change. */
  long version() {
    return version;
  }

  /** What the claims take of the heap. */
  long heldBytes() {
    return heldBytes;
  }

  boolean holds(ClaimRef ref) {
    if (ref.id().turnMillis() < floorMillis) {
      return true;
    }
    Held known = held.get(ref.id());
    return known != null && ref.isWithin(known.certified);
  }

  /** Whether a certified child names all those findings. */
  boolean covers(ClaimRef ref) {
    Held known = held.get(ref.id());
    return known != null && ref.isWithin(known.covered);
  }

  boolean coversAllOf(Claim claim) {
    Held known = held.get(claim.id());
    return known != null && known.covered.nextClearBit(0) >= claim.findingCount();
  }

  BitSet lackingOf(ClaimRef ref) {
    var lacking = (BitSet) ref.mask().clone();
    Held known = held.get(ref.id());
    if (known != null) {
      lacking.andNot(known.certified);
    }
    return lacking;
  }

  /** What is certified of the claims of that turn and later, newest first. */
  Stream<ClaimRef> since(long turnMillis) {
    return held.descendingMap().values().stream()
        .takeWhile(each -> each.claim.turnMillis() >= turnMillis)
        .map(each -> new ClaimRef(each.claim.id(), (BitSet) each.certified.clone()));
  }

  boolean holdsAll(List<ClaimRef> refs) {
    for (ClaimRef ref : refs) {
      if (!holds(ref)) {
        return false;
      }
    }
    return true;
  }

  @Nullable Claim find(ClaimId id) {
    Held known = held.get(id);
    return known == null ? null : known.claim;
  }

  /** Newest first. */
  Stream<Claim> before(ClaimId id) {
    // A stream of a sub-map would first count all of it.
    return Stream.iterate(held.lowerEntry(id), Objects::nonNull, it -> held.lowerEntry(it.getKey()))
        .map(it -> it.getValue().claim());
  }

  /** The claims with certified findings that no certified claim names, oldest first. */
  List<ClaimRef> tips() {
    return tips.stream().map(id -> new ClaimRef(id, (BitSet) get(id).certified.clone())).toList();
  }

  /**
   * The tips, but for those of turns after that time whose parents the newest covers. Each tip
   * takes a certificate of its own, and a child will soon cover those too.
   */
  List<ClaimRef> tipsBut(long youngMillis) {
    List<ClaimRef> all = tips();
    return all.stream()
        .filter(tip ->
            tip.id().turnMillis() <= youngMillis
                || tip.equals(all.getLast())
                || !areCoveredBy(get(tip.id()).claim.parents(), List.of(all.getLast())))
        .toList();
  }

  /** Of each tip, the findings that only its own certificate proves. */
  List<ClaimRef> uncovered() {
    List<ClaimRef> refs = tips();
    refs.forEach(ref -> ref.mask().andNot(get(ref.id()).covered));
    return refs;
  }

  /** Whether the first are all among the second, or their ancestors. */
  boolean areCoveredBy(List<ClaimRef> refs, List<ClaimRef> newest) {
    var masks = new TreeMap<ClaimId, BitSet>();
    Consumer<ClaimRef> add = it -> masks.computeIfAbsent(it.id(), _ -> new BitSet()).or(it.mask());
    newest.forEach(add);
    long oldestMillis =
        refs.stream().mapToLong(it -> it.id().turnMillis()).min().orElse(Long.MAX_VALUE);
    for (ClaimId id = masks.isEmpty() ? null : masks.lastKey();
        id != null && id.turnMillis() > oldestMillis;
        id = masks.lowerKey(id)) {
      Stream.ofNullable(find(id)).forEach(claim -> claim.parents().forEach(add));
    }
    return refs.stream()
        .allMatch(it ->
            it.id().turnMillis() < floorMillis
                || it.isWithin(masks.getOrDefault(it.id(), new BitSet())));
  }

  boolean isTip(ClaimId id) {
    return tips.contains(id);
  }

  long oldestTurnMillis() {
    return held.isEmpty() ? NEVER : held.firstKey().turnMillis();
  }

  long newestTurnMillis() {
    return held.isEmpty() ? NEVER : held.lastKey().turnMillis();
  }

  long floorMillis() {
    return floorMillis;
  }

  /** The highest floor that a claim may state. Only minutes with a certificate count toward it. */
  long dueFloorMillis() {
    long neededMillis =
        Math.max(leastKeptMillis, turnsBySpan.isEmpty() ? 0 : turnsBySpan.lastKey());
    // The first and the last minute are partial, and evidence expires up to a minute late.
    long minutesKept = Math.ceilDiv(neededMillis, CertifiedDebts.MINUTE_MILLIS) + 3;
    return minutes.descendingSet().stream()
        .skip(minutesKept - 1)
        .findFirst()
        .map(minute -> minute * CertifiedDebts.MINUTE_MILLIS)
        .orElse(floorMillis);
  }

  /** Drops what is older. The floor is that of a certified claim. */
  void raiseFloor(long millis) {
    version++;
    floorMillis = Math.max(floorMillis, millis);
    while (!held.isEmpty() && held.firstKey().turnMillis() < floorMillis) {
      Claim dropped = held.pollFirstEntry().getValue().claim;
      tips.remove(dropped.id());
      heldBytes -= bytesOf(dropped);
    }
    minutes.headSet(floorMillis / CertifiedDebts.MINUTE_MILLIS).clear();
    turnsBySpan.values().removeIf(turnMillis -> turnMillis < floorMillis);
  }

  /** Takes certified findings of a claim whose parents are held. */
  void add(Claim claim, BitSet mask) {
    if (held.putIfAbsent(claim.id(), new Held(claim, new BitSet(), new BitSet())) == null) {
      claim.parents().forEach(this::cover);
      heldBytes += bytesOf(claim);
    }
    Held entry = get(claim.id());
    var added = (BitSet) mask.clone();
    added.andNot(entry.certified);
    entry.certified.or(added);
    version++;
    updateTip(entry);
    List<Finding> findings = claim.findings();
    added.stream()
        .filter(i -> i < findings.size())
        .mapToObj(findings::get)
        .filter(finding -> !finding.equals(Finding.Progress.NONE))
        .forEach(finding -> {
          minutes.add(claim.turnMillis() / CertifiedDebts.MINUTE_MILLIS);
          if (finding instanceof Finding.Quorum quorum) {
            turnsBySpan.merge(quorum.spanMillis(), claim.turnMillis(), Math::max);
          }
          listener.certified(finding, claim.turnMillis());
        });
  }

  /** Forgets all, and returns the claims that were held. */
  List<Claim> clear() {
    List<Claim> claims = held.values().stream().map(Held::claim).toList();
    version++;
    held.clear();
    heldBytes = 0;
    tips.clear();
    minutes.clear();
    turnsBySpan.clear();
    floorMillis = NEVER;
    return claims;
  }

  private static long bytesOf(Claim claim) {
    return HeapBudget.CLAIM_BYTES + claim.bytes().length + PARENT_BYTES * claim.parents().size();
  }

  private void cover(ClaimRef parent) {
    Held entry = held.get(parent.id());
    if (entry != null) {
      entry.covered.or(parent.mask());
      updateTip(entry);
    }
  }

  private void updateTip(Held entry) {
    ClaimId id = entry.claim.id();
    if (new ClaimRef(id, entry.certified).isWithin(entry.covered)) {
      tips.remove(id);
    } else {
      tips.add(id);
    }
  }

  private Held get(ClaimId id) {
    return Objects.requireNonNull(held.get(id));
  }
}
