package repmesh.core.recount;

import static repmesh.core.evidence.Stance.ATTACK;
import static repmesh.core.evidence.Stance.CLEAR;
import static repmesh.core.evidence.Stance.NEVER;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import repmesh.core.bytes.MalformedException;
import repmesh.core.decision.DecisionEngine;
import repmesh.core.decision.Quorums;
import repmesh.core.evidence.EvidenceStore;
import repmesh.core.evidence.PrefixEvidence;
import repmesh.core.evidence.Stance;
import repmesh.core.log.Entry;
import repmesh.core.log.Header;
import repmesh.core.log.Kind;
import repmesh.core.log.News;
import repmesh.core.log.Page;
import repmesh.core.log.Prefix;
import repmesh.core.quorum.Rules;
import repmesh.core.quorum.Scale;
import repmesh.core.quorum.Scales;
import repmesh.core.table.Salt;
import repmesh.core.trust.Weights;

/** The verdicts of a recount, for one slice of the prefixes. Its time stands still. */
final class PastVerdicts {
  /**
   * Which verdicts count, in mesh time.
   *
   * @param firstMillis the oldest time of a quorum that may have been missed
   * @param lastMillis the latest such time
   * @param endMillis when the recount began. Verdicts until then may complete one, or outdo it
   * @param seats the most that have counted in that time
   * @param shrankMillis since when no more have counted than do now
   */
  record Span(long firstMillis, long lastMillis, long endMillis, int seats, long shrankMillis) {}

  /** The prefixes whose hashes are from {@code low} on, and under {@code low + width}. */
  record Slice(int low, int width) {
    static final Slice ALL = new Slice(0, 1 << 16);

    Slice firstHalf() {
      return new Slice(low, width / 2);
    }

    Slice next() {
      return new Slice(low + width, width);
    }

    boolean isLast() {
      return low + width == ALL.width;
    }

    private boolean has(long hash) {
      int place = (int) (hash >>> 48);
      return place >= low && place < low + width;
    }
  }

  private final Span span;
  private final Slice slice;
  private final long lifeMillis;
  private final long memoryMillis;
  private final Scales scales;
  private final Salt salt;
  private final boolean holdsBack;
  private final EvidenceStore store;
  private boolean isEmpty = true;
  private int nextToCopy;
  private int nextShard;

  PastVerdicts(Rules rules, Scales scales, Salt salt, Span span, Slice slice) {
    this.span = span;
    this.slice = slice;
    this.lifeMillis = rules.lifeMillis();
    this.memoryMillis = rules.memoryMillis();
    this.scales = scales;
    this.salt = salt;
    this.holdsBack = rules.profile().holdsBack(span.seats);
    this.store =
        new EvidenceStore(rules, span.endMillis - span.firstMillis, scales, salt, (_, _) -> {});
  }

  /** Pages up to the span's {@code lastMillis} come first. Later ones add no other prefix. */
  void count(Page page) {
    Header header = page.header();
    try {
      List<News.Item> told = News.decode(page.news()).items();
      told.forEach(item -> count(header, item));
      if (holdsBack) {
        page.openBody().entries().stream()
            .filter(entry -> entry.kind() == Kind.ATTACK)
            .forEach(entry -> count(header, News.Item.of(entry)));
      }
    } catch (MalformedException _) {
      // A liar has sealed nonsense.
    }
  }

  /**
   * Whether the node's evidence has every verdict after the missed stretch, of a log that is here.
   */
  boolean areTheLaterInTheEvidence(long nowMillis) {
    return !holdsBack && nowMillis - memoryMillis <= span.lastMillis;
  }

  /**
   * Takes the later verdicts of some more prefixes from the evidence, and tells whether there are
   * more prefixes.
   *
   * @param unreadLogs how many logs may have more than the evidence shows
   */
  boolean copySome(DecisionEngine decisions, int unreadLogs) {
    var prefixes = new ArrayList<Prefix>();
    store.forEachReaching(nextToCopy++, 1, prefixes::add);
    int least = scales.leastBound() - unreadLogs * Entry.CERTAIN;
    for (Prefix prefix : prefixes) {
      if (store.bound(prefix, ATTACK) + decisions.bound(prefix, ATTACK) >= least
          || store.bound(prefix, CLEAR) + decisions.bound(prefix, CLEAR) >= least) {
        decisions.forEachVerdict(
            prefix,
            (seat, attack, confidence, millis) -> {
              if (millis > span.lastMillis && millis <= span.endMillis && counts(seat, millis)) {
                store.add(prefix, Stance.of(attack), seat, confidence, millis, span.endMillis);
              }
            });
      }
    }
    return nextToCopy < store.shardCount();
  }

  /** What had expired by the time that its seat joined the count was never in any tally. */
  boolean counts(int seat, long stampMillis) {
    return scales.seats().has(seat)
        && stampMillis + lifeMillis > scales.seats().roster().rows().get(seat).countsFromMillis();
  }

  boolean isEmpty() {
    return isEmpty;
  }

  long bytes() {
    return store.bytes();
  }

  boolean hasMoreToWeigh() {
    return nextShard < store.shardCount();
  }

  /**
   * The quorums of some more prefixes, on no higher weights than those of their time.
   *
   * @param shortLogs those that may have pages which could not be had
   * @param doubted hears of the clears that accusations in such pages may outdo. They are left out,
   *     but for a lift that was owed
   * @param fallen hears of the blocks that need a weight which may have fallen since
   */
  List<Quorums> weighSome(
      BitSet shortLogs, OwedLift owed, Consumer<Quorums> doubted, Consumer<Quorums> fallen) {
    Scale ifTheyAccuse = granting(shortLogs);
    Scale byHeads = grantingInFullCredit(shortLogs);
    var prefixes = new ArrayList<Prefix>();
    store.forEachReaching(nextShard++, scales.leastBound(), prefixes::add);
    var found = new ArrayList<Quorums>();
    for (Prefix prefix : prefixes) {
      PrefixEvidence verdicts = store.read(prefix, span.endMillis);
      long attackMillis = quorumMillis(ATTACK, verdicts);
      // Later clears are left to the tally, which lets their accusers answer.
      long clearMillis = Math.min(span.lastMillis, quorumMillis(CLEAR, verdicts));
      var quorums = new Quorums(prefix, attackMillis, clearMillis, NEVER);
      long byHeadsMillis = attackMillis == NEVER ? quorumMillisInFullCredit(verdicts) : NEVER;
      if (ATTACK.wins(byHeadsMillis, clearMillis)) {
        fallen.accept(new Quorums(prefix, byHeadsMillis, clearMillis, NEVER));
      }
      if (ATTACK.wins(attackMillis, clearMillis)) {
        found.add(quorums);
      } else if (clearMillis != NEVER) {
        boolean mayBeOutdone =
            ifTheyAccuse.granted() > 0
                && verdicts.since(ATTACK, ifTheyAccuse, clearMillis) >= scales.seats().floor()
                && verdicts.since(ATTACK, byHeads, clearMillis) * Weights.FULL
                    >= scales.seats().threshold();
        if (mayBeOutdone) {
          doubted.accept(quorums);
          long owedMillis = Math.min(clearMillis, owed.clearMillis(verdicts));
          if (CLEAR.wins(owedMillis, attackMillis)) {
            found.add(new Quorums(prefix, attackMillis, owedMillis, NEVER));
          }
        } else {
          found.add(quorums);
        }
      }
    }
    return found;
  }

  /** Assumes a certain verdict of each of these logs, in place of those that it shows. */
  private Scale granting(BitSet logs) {
    int[] weights = scales.current().bySeat().clone();
    long granted = 0;
    for (int log : logs.stream().toArray()) {
      granted += (long) scales.wordOf(log) * Entry.CERTAIN;
      weights[log] = 0;
    }
    return new Scale(weights, granted);
  }

  /** The same in heads, with the forkers. No node finds a quorum that is under the threshold so. */
  private Scale grantingInFullCredit(BitSet logs) {
    long granted =
        scales.seats().numbers().stream()
            .filter(it -> logs.get(it) || scales.hasForked(it))
            .count();
    return new Scale(scales.heads().without(logs).bySeat(), granted * Entry.CERTAIN);
  }

  /** Verdicts that had expired before the roster shrank must be a quorum of the larger one. */
  private long quorumMillis(Stance stance, PrefixEvidence verdicts) {
    long bar = scales.seats().threshold();
    long millis = verdicts.quorumOfItsTimeMillis(stance, scales.current(), bar, NEVER);
    long largerBar = Math.ceilDiv(bar * span.seats, scales.seats().count());
    return millis + lifeMillis > span.shrankMillis
        ? millis
        : verdicts.quorumOfItsTimeMillis(stance, scales.current(), largerBar, NEVER);
  }

  private long quorumMillisInFullCredit(PrefixEvidence verdicts) {
    long bar =
        Math.ceilDiv(
            scales.seats().threshold() * span.seats, (long) Weights.FULL * scales.seats().count());
    return verdicts.quorumMillis(ATTACK, scales.heads(), bar, NEVER);
  }

  private void count(Header page, News.Item item) {
    Prefix prefix = item.prefix();
    long stampMillis = page.stampMillis() - item.ageMillis();
    if (item.kind() != Kind.CONFIRM_ATTACK
        && item.confidence() > 0
        && stampMillis >= span.firstMillis
        && slice.has(salt.mix(prefix.hash(salt), 1))
        && (page.stampMillis() <= span.lastMillis
            || store.bound(prefix, ATTACK) + store.bound(prefix, CLEAR) > 0)) {
      Stance stance = Stance.of(item.kind() == Kind.ATTACK);
      store.add(prefix, stance, page.reporter(), item.confidence(), stampMillis, span.endMillis);
      isEmpty = false;
    }
  }
}
