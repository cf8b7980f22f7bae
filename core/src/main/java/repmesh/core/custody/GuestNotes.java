package repmesh.core.custody;

import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.bytes.Hash;
import repmesh.core.host.Rations;
import repmesh.core.host.Self;
import repmesh.core.quorum.Sample;
import repmesh.core.roster.Invitation;
import repmesh.core.roster.Reporter;
import repmesh.core.wire.Message.AskGuests;
import repmesh.core.wire.Message.Guests;

/**
 * The guests that have written before their keys had a seat or an earlier invitation. The notes
 * must outlast the keys of those who saw that, so after each start a node asks its sample for
 * theirs, and only then makes its own.
 *
 * <pre>
 * it has written, and no other log of its key is known    noted
 * 70% have noted it                                       sure, in place of any other of its key
 * more than can be liars are sure of it                   the same
 * more than can be liars name it, and it has one number   noted
 * the same, but its key has several                       suspected: it can stop a read, no more
 * </pre>
 *
 * <p>A node goes on asking until it is sure of its notes, so that a few can later pass them on.
 */
final class GuestNotes {
  private static final long LEAST_REST_MILLIS = 1_000;
  private static final long MOST_REST_MILLIS = 600_000;

  /** A new note has the sample asked again, but liars can make thousands. */
  private static final long REST_BEFORE_A_NOTE_MILLIS = 30_000;

  /** How long to wait for the others, once most have answered. */
  private static final long GRACE_MILLIS = 500;

  /**
   * In the record, this is added to the number of a guest that is only suspected. One that is sure
   * is there twice.
   */
  private static final int SUSPECTED = Reporter.LIMIT;

  private final Self self;
  private final IntPredicate hasBegun;
  private final long salt;
  private final IntSet noted = new IntLinkedOpenHashSet();
  private final IntSet sure = new IntLinkedOpenHashSet();
  private final IntSet suspected = new IntLinkedOpenHashSet();
  private final IntSet heard = new IntLinkedOpenHashSet();
  private final BitSet asked = new BitSet();
  private final BitSet answered = new BitSet();

  /** By guest that this node is not sure of. */
  private final Map<Integer, Word> words = new TreeMap<>();

  private long askAtMillis;
  private long askedMillis;
  private long restMillis = LEAST_REST_MILLIS;
  private long informedAtMillis = Long.MAX_VALUE;
  private boolean isInformed;
  private boolean hasNewAnswers;
  private boolean hasLookedAtAll;
  private boolean hasChanged;
  private boolean isSaving;

  /** The seats that have noted a guest, those and all that suspect it, and those that are sure. */
  private record Word(BitSet noting, BitSet naming, BitSet sure) {}

  GuestNotes(Self self, IntPredicate hasBegun) {
    this.self = self;
    this.hasBegun = hasBegun;
    this.salt = self.random().nextLong();
    byte[] bytes = self.besideKey().firstLogs().load();
    for (var in = new ByteReader(bytes == null ? new byte[0] : bytes); in.remaining() > 0; ) {
      int number = in.integer();
      if (number >= SUSPECTED) {
        suspected.add(number % SUSPECTED);
      } else if (!noted.add(number)) {
        sure.add(number);
      }
    }
  }

  boolean isNoted(int log) {
    return noted.contains(log);
  }

  boolean isSuspected(int log) {
    return suspected.contains(log);
  }

  /** Until it has the others' notes, it means nothing that a node has none. */
  boolean isInformed() {
    return isInformed;
  }

  boolean isEmpty() {
    return noted.isEmpty() && suspected.isEmpty();
  }

  /** Hears of each page of any log. */
  void heard(int log) {
    if (Reporter.isGuest(log) && !noted.contains(log)) {
      heard.add(log);
    }
  }

  /** Only for a node that has the news. One that is behind may not have heard of a key's seat. */
  void advance() {
    if (self.directory().invitations().isEmpty()) {
      return;
    }
    Sample sample = self.sample();
    boolean haveMostAnswered = 2 * (among(sample, answered) + 1) > sample.size() + 1;
    askTheSilent(sample, haveMostAnswered);
    if (haveMostAnswered) {
      long graceMillis =
          among(sample, answered) == sample.size() ? 0 : self.queueing().stretch(GRACE_MILLIS);
      informedAtMillis = Math.min(informedAtMillis, self.uptimeMillis() + graceMillis);
    }
    isInformed = self.uptimeMillis() >= informedAtMillis;
    if (!isInformed) {
      return;
    }
    if (hasNewAnswers) {
      hasNewAnswers = false;
      words.forEach((guest, word) -> takeOver(sample, guest, word));
      words.keySet().removeIf(guest -> sure.contains((int) guest));
    }
    noteThoseHeard();
    if (hasChanged && !isSaving) {
      save();
    }
  }

  void serve(int peer, AskGuests ask) {
    if (self.mayServe(peer)) {
      long items = (long) noted.size() + suspected.size() + sure.size();
      self.rations().charge(peer, Rations.ITEM_BYTES * items);
      self.send(
          peer,
          new Guests(
              fingerprints(noted, ask.salt()),
              fingerprints(suspected, ask.salt()),
              fingerprints(sure, ask.salt())));
    }
  }

  void take(int peer, Guests answer) {
    if (!asked.get(peer)) {
      return;
    }
    asked.clear(peer);
    answered.set(peer);
    hasNewAnswers = true;
    var noting = new TreeSet<>(answer.noted());
    var naming = new TreeSet<>(answer.suspected());
    naming.addAll(noting);
    var beingSure = new TreeSet<>(answer.sure());
    for (Invitation invitation : self.directory().invitations()) {
      int guest = invitation.number();
      if (!naming.isEmpty() && !sure.contains(guest) && naming.contains(fingerprint(guest, salt))) {
        Word word =
            words.computeIfAbsent(guest, _ -> new Word(new BitSet(), new BitSet(), new BitSet()));
        word.naming().set(peer);
        word.noting().set(peer, noting.contains(fingerprint(guest, salt)));
        word.sure().set(peer, beingSure.contains(fingerprint(guest, salt)));
      }
    }
  }

  private void askTheSilent(Sample sample, boolean haveMostAnswered) {
    if (self.uptimeMillis() < askAtMillis) {
      return;
    }
    restMillis = haveMostAnswered ? Math.min(2 * restMillis, MOST_REST_MILLIS) : LEAST_REST_MILLIS;
    askAtMillis = self.uptimeMillis() + self.queueing().stretch(restMillis);
    for (int seat : sample.seats()) {
      if (!answered.get(seat) || sure.size() < noted.size()) {
        askedMillis = self.uptimeMillis();
        asked.set(seat);
        self.send(seat, new AskGuests(salt));
      }
    }
  }

  private void takeOver(Sample sample, int guest, Word word) {
    int seats = self.roster().seatCount();
    int needed = FirstLogs.answersNeeded(self.roster());
    List<Reporter> logs = self.directory().withKey(self.directory().get(guest).key());
    int own = isNoted(guest) && self.reporter().isSeated() ? 1 : 0;
    if (among(sample, word.sure()) > sample.liarsAtMost()
        || among(sample, word.noting())
            >= (sample.isEverySeat()
                ? needed - own
                : Math.ceilDiv(needed * sample.size(), seats))) {
      logs.forEach(other -> noted.remove(other.number()));
      logs.forEach(other -> sure.remove(other.number()));
      note(guest);
      sure.add(guest);
    } else if (among(sample, word.naming()) > sample.liarsAtMost()) {
      if (logs.size() == 1) {
        note(guest);
      } else if (!isNoted(guest)) {
        hasChanged |= suspected.add(guest);
      }
    }
  }

  private void noteThoseHeard() {
    if (!hasLookedAtAll) {
      hasLookedAtAll = true;
      self.directory().invitations().forEach(it -> heard(it.number()));
    }
    for (int guest : heard) {
      Reporter first = self.directory().find(self.directory().get(guest).key());
      if (first != null && first.number() == guest && !isNoted(guest) && isItsKeysOnlyLog(guest)) {
        note(guest);
        long soonMillis = self.uptimeMillis() + LEAST_REST_MILLIS;
        askAtMillis =
            Math.min(askAtMillis, Math.max(soonMillis, askedMillis + REST_BEFORE_A_NOTE_MILLIS));
      }
    }
    heard.clear();
  }

  /** A liar can choose the order in which a wiped or a new node gets the key's invitations. */
  private boolean isItsKeysOnlyLog(int guest) {
    return hasBegun.test(guest)
        && !self.directory()
            .hasAnotherLog(guest, it -> isNoted(it) || isSuspected(it) || hasBegun.test(it));
  }

  private void note(int guest) {
    hasChanged |= noted.add(guest);
    suspected.remove(guest);
  }

  private void save() {
    hasChanged = false;
    isSaving = true;
    var out = new ByteWriter();
    noted.forEach((int guest) -> out.number(guest));
    sure.forEach((int guest) -> out.number(guest));
    suspected.forEach((int guest) -> out.number(SUSPECTED + guest));
    self.besideKey().firstLogs().save(out.toBytes(), () -> isSaving = false);
  }

  private List<Long> fingerprints(IntSet guests, long salt) {
    return guests
        .intStream()
        .filter(guest -> self.directory().find(guest) != null)
        .mapToObj(guest -> fingerprint(guest, salt))
        .toList();
  }

  /** It covers the key, since a lying sponsor can give one number to two. */
  private long fingerprint(int guest, long salt) {
    var out = new ByteWriter();
    out.fixed64(salt);
    out.number(guest);
    self.directory().get(guest).key().write(out);
    return Hash.of(out.toBytes()).a();
  }

  private static long among(Sample sample, BitSet seats) {
    return sample.seats().intStream().filter(seats::get).count();
  }
}
