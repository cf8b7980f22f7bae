package repmesh.core.sync;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.ByteReader;
import repmesh.core.host.Every;
import repmesh.core.host.Queueing;
import repmesh.core.host.Self;
import repmesh.core.quorum.Draws;
import repmesh.core.quorum.Majority;
import repmesh.core.quorum.Sample;
import repmesh.core.roster.Roster;
import repmesh.core.sync.ClockReadings.Reading;
import repmesh.core.wire.Message.Echo;
import repmesh.core.wire.Message.Probe;

/**
 * Asks a sample of the seats for direct answers. Pages can be relayed by anyone, so only these show
 * that the node is in touch with more than liars. They also give the time.
 */
public final class Probes {
  private static final long RETRY_MILLIS = 500;

  private static final long READING_LIFE_MILLIS = 10_000;

  /** Under half, so that a sample's bad luck does not stop a node that reaches 60% of the seats. */
  private static final double ISLAND_SHARE = 0.45;

  /** Longer than a round of probes, with room to spare. */
  private static final long IN_TOUCH_MILLIS = 6_000;

  /** Time to dial a new sample. */
  private static final long ISLAND_MILLIS = 2_000;

  /** With no first answer for this long, those who are still silent are taken to be down. */
  private static final long NEWCOMER_MILLIS = 3_000;

  /** Time for a seat that is back to pass on the pages that only it holds. */
  private static final long PASSING_ON_MILLIS = 3_000;

  private final Self self;
  private final long startedMillis;
  private final Int2ObjectMap<Contact> contacts = new Int2ObjectLinkedOpenHashMap<>();

  /**
   * A sample of the seats that wait as well as those that count, if any wait. A clock that is set
   * back makes seats wait that joined long ago, and the few that are left may be mostly liars.
   */
  private final Int2ObjectMap<Contact> listedContacts = new Int2ObjectLinkedOpenHashMap<>();

  /** Those of both samples. */
  private final Int2ObjectMap<Contact> allContacts = new Int2ObjectLinkedOpenHashMap<>();

  private final Every redraw = new Every(5_000);
  private final Every redrawSoon = new Every(2 * RETRY_MILLIS);
  private final Every readTheTime = new Every(250);
  private final Census census;
  private final MeshTime time;
  private final Census wideCensus;
  private Sample sample = Sample.NOBODY;
  private Sample listedSample = Sample.NOBODY;
  private Majority majority = new Majority(Integer.MAX_VALUE, Integer.MAX_VALUE);
  private Majority wideMajority = majority;
  private @Nullable Roster sampled;
  private LongSupplier lostDisk = () -> 0;
  private long inReachMillis;
  private long newcomerMillis;
  private long lackedAWideMajorityMillis = Lag.LONG_AGO;

  private static final class Contact {
    /** An answer counts as of when it was asked for, so the last few questions are remembered. */
    final Long2LongLinkedOpenHashMap askedAtByNonce = new Long2LongLinkedOpenHashMap(4);

    long dueMillis;
    long answeredMillis = Long.MIN_VALUE / 2;

    /** The same, for as long as it had no newer roster than this node. */
    long assuredMillis = Long.MIN_VALUE / 2;

    /** The same, of answers that came well after the end of a silence. */
    long inTouchMillis = Long.MIN_VALUE / 2;

    long backMillis;

    /** In mesh time, or 0. */
    long lostDiskMillis;

    /** What {@link #inTouchMillis} was before that. */
    long intactMillis = Long.MIN_VALUE / 2;

    long tripMillis;

    /** The shorter of two trips that did not overlap, so that one pause cannot raise it. */
    long lastingTripMillis;

    long timedTripMillis;
    long timedMillis;

    /** When the first question since its last answer went out on a link. */
    long awaitedMillis = Long.MAX_VALUE;

    long linkedMillis;
    @Nullable Reading reading;
  }

  public Probes(Self self) {
    this.self = self;
    this.startedMillis = self.uptimeMillis();
    this.newcomerMillis = startedMillis;
    this.time = new MeshTime(self, this::askAgain);
    this.census =
        new Census(
            self,
            this::askForCensus,
            drawn -> Majority.of(drawn, self.roster().seatCount(), self.reporter().isSeated()));
    this.wideCensus =
        new Census(
            self,
            this::askForCensus,
            drawn -> Majority.wide(drawn, self.roster().seatCount(), self.reporter().isSeated()));
  }

  /** Tells when this node last lost its disk, in mesh time. */
  public void setLostDisk(LongSupplier millis) {
    lostDisk = millis;
  }

  public void probe(int peer, Probe probe) {
    self.send(
        peer,
        new Echo(
            probe.nonce(),
            Math.clamp(self.wallTimeAtStart() + self.uptimeMillis(), 0, ByteReader.MAX_NUMBER),
            time.keepsTheTime() ? Math.clamp(self.nowMillis(), 0, ByteReader.MAX_NUMBER) : 0,
            self.lastStampMillis(),
            self.roster().version(),
            lostDisk.getAsLong()));
  }

  public void echo(int peer, Echo echo) {
    census.echo(peer, echo);
    // A seat with a newer roster assures this node of nothing, least of all that it has the newest.
    boolean assures = echo.rosterVersion() <= self.roster().version();
    if (assures) {
      wideCensus.echo(peer, echo);
    }
    Contact contact = allContacts.get(peer);
    if (contact == null || !contact.askedAtByNonce.containsKey(echo.nonce())) {
      return;
    }
    long now = self.uptimeMillis();
    long asked = contact.askedAtByNonce.remove(echo.nonce());
    newcomerMillis = contact.answeredMillis < startedMillis ? now : newcomerMillis;
    if (echo.lostDiskMillis() > contact.lostDiskMillis) {
      contact.intactMillis = contact.inTouchMillis;
    }
    contact.lostDiskMillis = echo.lostDiskMillis();
    if (now - contact.answeredMillis > 2 * overdueMillis()) {
      contact.backMillis = now;
    }
    contact.answeredMillis = Math.max(contact.answeredMillis, asked);
    if (now - contact.backMillis >= PASSING_ON_MILLIS) {
      contact.inTouchMillis = contact.answeredMillis;
    }
    contact.assuredMillis = assures ? contact.answeredMillis : contact.assuredMillis;
    contact.dueMillis = asked + periodMillis() - self.random().nextLong(periodMillis() / 4);
    // A probe that waited for a dial says nothing of load.
    contact.tripMillis = asked >= contact.linkedMillis ? now - asked : 0;
    if (asked >= contact.timedMillis) {
      contact.lastingTripMillis = Math.min(contact.timedTripMillis, contact.tripMillis);
      contact.timedTripMillis = contact.tripMillis;
      contact.timedMillis = now;
    }
    contact.lastingTripMillis = Math.min(contact.lastingTripMillis, contact.tripMillis);
    contact.awaitedMillis = Long.MAX_VALUE;
    contact.reading = new Reading(echo, asked, now);
    // In a mesh that starts, a peer that has yet to learn the time is about to.
    if (time.keepsTheTime()
        && (!self.isSureOfTheTime() || time.isUnconfirmed())
        && !contact.reading.keepsTheTime()) {
      contact.dueMillis =
          Math.min(contact.dueMillis, now + self.queueing().stretchForAnswer(RETRY_MILLIS / 2));
    }
    contact.dueMillis = asked < time.sinceMillis() ? time.sinceMillis() : contact.dueMillis;
  }

  /** See {@link MeshTime#watchTheClock}. It must come before anything is decided or answered. */
  void watchTheClock() {
    time.watchTheClock();
  }

  /** See {@link MeshTime#isGoodForStamps}. */
  public boolean isTheTimeGoodForStamps() {
    return time.isGoodForStamps();
  }

  /** Whether it took a time before the wait for the other clocks was over, and is still alone. */
  public boolean isTheTimeTentative() {
    return time.isUnconfirmed();
  }

  int stepsBackInTime() {
    return time.stepsBack();
  }

  public void linkUp(int peer) {
    census.linkUp(peer);
    wideCensus.linkUp(peer);
    Contact contact = allContacts.get(peer);
    if (contact != null) {
      contact.dueMillis = 0;
      contact.linkedMillis = self.uptimeMillis();
    }
  }

  /** A machine that comes back may have had its clock put right. */
  public void linkDown(int peer) {
    Contact contact = allContacts.get(peer);
    if (contact != null) {
      contact.reading = null;
      contact.tripMillis = 0;
      contact.lastingTripMillis = 0;
      contact.awaitedMillis = Long.MAX_VALUE;
    }
  }

  public void tick() {
    long now = self.uptimeMillis();
    // A sample can be mostly dead by bad luck when the mesh is not.
    long mostMillis = now - answeredByMillis(contacts.size() / 2 + 1);
    boolean unlucky =
        (mostMillis > overdueMillis() && census.showsAMajority())
            ? redrawSoon.isDue(now)
            : redraw.isDue(now) && mostMillis > READING_LIFE_MILLIS;
    if ((unlucky && !isMeshStarting() && !isOnlySlow()) || !self.roster().equals(sampled)) {
      draw();
    }
    for (var entry : allContacts.int2ObjectEntrySet()) {
      if (now >= entry.getValue().dueMillis) {
        ask(entry.getIntKey(), entry.getValue(), self.random().nextLong());
      }
    }
    if (!sample.isEverySeat()
        && now - answeredByMillis(majority.sure())
            > overdueMillis() + self.queueing().backoffMillis()
        && mayReachAMajority()) {
      // Answers that wait for this node itself are no reason to ask more seats.
      if (!self.spareTime().leavesEvidenceToPeers()) {
        census.tick(sample, 3 * self.queueing().backoffMillis());
      }
    } else {
      census.stop();
    }
    if (!sample.isEverySeat()
        && now - answeredByMillis(wideMajority.sure()) > overdueMillis()
        && now - answeredByMillis(wideMajority.possible()) <= Lag.MOST_LAG_MILLIS
        && mayReachAMajority()) {
      // It serves only to say fresh, which a mesh that is so late cannot.
      if (self.queueing().backoffMillis() == 0
          || self.queueing().newsAgeMillis() < Lag.MOST_LAG_MILLIS) {
        wideCensus.tick(sample, self.queueing().backoffMillis());
      }
    } else {
      wideCensus.stop();
    }
    if (now - answeredByMillis(wideMajority.possible()) > overdueMillis() + RETRY_MILLIS) {
      lackedAWideMajorityMillis = now;
    }
    if (census.showsAMajority()
        || areMoreThanAnIsland(contacts.keySet().intStream().filter(self::isLinked).count())) {
      inReachMillis = now;
    }
    if (readTheTime.isDue(now) || time.awaitsReadings()) {
      ClockReadings seats = readings(contacts, sample);
      time.read(
          listedContacts.isEmpty()
              ? List.of(seats)
              : List.of(readings(listedContacts, listedSample), seats));
      measureQueueing();
    }
  }

  /** Whether this node has for a while had links to only a minority, as far as it can count. */
  public boolean isOnAnIsland() {
    return self.uptimeMillis() - inReachMillis > ISLAND_MILLIS;
  }

  /** The private sample, which in a mesh of up to 129 is every other seat. */
  public IntList sampledSeats() {
    drawForANewRoster();
    return sample.seats();
  }

  /** Whether these seats are most of the mesh, as far as the sample can tell. */
  public boolean areMostOfTheMesh(IntPredicate among) {
    long others = sampledSeats().intStream().filter(among).count();
    int own = self.reporter().isSeated() ? 1 : 0;
    return sampledSeats().size() + own == self.roster().seatCount()
        ? 2 * (others + own) > self.roster().seatCount()
        : areMoreThanAnIsland(others);
  }

  /** The uptime since which more than half the seats, with this node, have surely answered. */
  long majorityAnsweredMillis() {
    return Math.max(answeredByMillis(majority.sure()), census.sureMillis());
  }

  /** The same of a {@link Majority#wide} majority. */
  long wideMajorityAnsweredMillis() {
    var times = new LongArrayList(contacts.size());
    contacts.values().forEach(contact -> times.add(contact.assuredMillis));
    return Math.max(
        Draws.highestBut(wideMajority.sure() - 1, times, Lag.LONG_AGO), wideCensus.sureMillis());
  }

  /** The last uptime at which too few had answered of late for a wide majority. */
  long lackedAWideMajorityMillis() {
    return lackedAWideMajorityMillis;
  }

  /** The uptime since which the seat has answered, and has had time to pass on what it holds. */
  long inTouchMillis(int seat) {
    Contact contact = contacts.get(seat);
    return contact == null ? Lag.LONG_AGO : contact.inTouchMillis;
  }

  /** The same, but for its answers since it last lost its disk. */
  long intactMillis(int seat) {
    Contact contact = contacts.get(seat);
    return contact == null ? Lag.LONG_AGO : contact.intactMillis;
  }

  /** The uptime of the seat's first answer after its last silence. */
  long backMillis(int seat) {
    Contact contact = contacts.get(seat);
    return contact == null ? Lag.LONG_AGO : contact.backMillis;
  }

  /**
   * Whether the seat, which may be this one, says that it may have lost pages of that mesh time.
   * One that had yet to count held none that mattered.
   */
  boolean hasLostItsDiskSince(int seat, long millis) {
    Contact contact = contacts.get(seat);
    long lostMillis =
        seat == self.number() ? lostDisk.getAsLong() : contact == null ? 0 : contact.lostDiskMillis;
    return lostMillis > Math.max(millis, self.directory().get(seat).countsFromMillis());
  }

  /**
   * False if too few of the sample have answered of late for this node to be in a majority, or if
   * it is too early to tell.
   */
  public boolean mayReachAMajority() {
    return self.uptimeMillis() - mayHaveReachedAMajorityMillis()
            <= self.queueing().stretchForBacklog(self.queueing().stretchForAnswer(IN_TOUCH_MILLIS))
        && !isMeshStarting();
  }

  /** The last uptime at which enough of the sample were asked, and have answered. */
  public long mayHaveReachedAMajorityMillis() {
    return answeredByMillis(majority.possible());
  }

  /**
   * While too few members have answered and more keep turning up, waiting is cheaper than asking
   * others, which all who start together would do. Liars can drag that out, but only to a limit.
   */
  boolean isMeshStarting() {
    long now = self.uptimeMillis();
    return now - startedMillis < 2 * self.diallingMillis()
        && now - newcomerMillis < NEWCOMER_MILLIS
        && answeredByMillis(self.sample().majority()) < startedMillis;
  }

  /** The sample whose word is taken, whichever is probed. */
  Sample sample() {
    drawForANewRoster();
    return self.sample();
  }

  private void drawForANewRoster() {
    if (!self.roster().equals(sampled)) {
      draw();
    }
  }

  /** The uptime since which so many of the sample have answered. */
  private long answeredByMillis(int members) {
    var times = new LongArrayList(contacts.size());
    contacts.values().forEach(contact -> times.add(contact.answeredMillis));
    return Draws.highestBut(members - 1, times, Lag.LONG_AGO);
  }

  /** Another sample would be no quicker, and would have to be dialled and timed anew. */
  private boolean isOnlySlow() {
    return (self.queueing().isOverloaded()
            || self.queueing().millis() >= Queueing.OVERLOADED_MILLIS)
        && 2 * contacts.keySet().intStream().filter(self::isLinked).count() > contacts.size();
  }

  private boolean areMoreThanAnIsland(long others) {
    return others + 1 > ISLAND_SHARE * (contacts.size() + 1);
  }

  private void draw() {
    if (!self.roster().equals(sampled)) {
      census.stop();
      wideCensus.stop();
    }
    sample = self.roster().equals(sampled) ? drawFrom(self.roster()) : self.sample();
    sampled = self.roster();
    majority = Majority.of(sample, self.roster().seatCount(), self.reporter().isSeated());
    wideMajority = Majority.wide(sample, self.roster().seatCount(), self.reporter().isSeated());
    boolean anyWait = self.roster().listed().size() > self.roster().seatCount();
    fill(contacts, sample);
    listedSample = anyWait ? drawFrom(self.roster().at(Long.MAX_VALUE)) : Sample.NOBODY;
    fill(listedContacts, listedSample);
    allContacts
        .keySet()
        .removeIf((int seat) -> !contacts.containsKey(seat) && !listedContacts.containsKey(seat));
  }

  private Sample drawFrom(Roster roster) {
    return Sample.draw(roster, self.number(), self.profile().sampleSize(), self.random());
  }

  private void fill(Int2ObjectMap<Contact> chosen, Sample drawn) {
    chosen.clear();
    for (int seat : drawn.seats()) {
      chosen.put(seat, allContacts.computeIfAbsent(seat, _ -> new Contact()));
    }
  }

  /** Where CPU is short, one probe does for both. */
  private void askForCensus(int peer, long nonce) {
    Contact contact = allContacts.get(peer);
    if (contact == null || self.queueing().backoffMillis() == 0) {
      self.send(peer, new Probe(nonce));
    } else {
      ask(peer, contact, nonce);
    }
  }

  private void ask(int peer, Contact contact, long nonce) {
    long now = self.uptimeMillis();
    if (contact.askedAtByNonce.size() >= 8) {
      contact.askedAtByNonce.removeFirstLong();
    }
    contact.askedAtByNonce.put(nonce, now);
    if (self.isLinked(peer)) {
      contact.awaitedMillis = Math.min(contact.awaitedMillis, now);
    }
    // A link loses next to nothing, so a peer that has one and is late is only slow.
    contact.dueMillis =
        now
            + (self.isLinked(peer)
                ? self.queueing().stretchForAnswer(2 * RETRY_MILLIS)
                    + self.queueing().backoffMillis()
                : RETRY_MILLIS + self.queueing().backoffMillis() / 2);
    self.send(peer, new Probe(nonce));
  }

  private ClockReadings readings(Int2ObjectMap<Contact> asked, Sample drawn) {
    long oldestMillis =
        Math.max(
            self.uptimeMillis() - self.queueing().stretchForBacklog(READING_LIFE_MILLIS),
            time.sinceMillis());
    return new ClockReadings(
        asked.values().stream()
            .flatMap(contact -> Stream.ofNullable(contact.reading))
            .filter(reading -> reading.askedMillis() >= oldestMillis)
            .toList(),
        asked.size(),
        drawn.liarsAtMost());
  }

  private void askAgain() {
    allContacts.values().forEach(contact -> contact.dueMillis = time.sinceMillis());
  }

  private void measureQueueing() {
    var trips = new LongArrayList(contacts.size());
    contacts.values().forEach(contact -> trips.add(tripMillis(contact)));
    self.queueing().probed(Draws.highestBut(contacts.size() / 2, trips, 0));
    self.queueing().probedSlowest(Draws.highestBut(contacts.size() / 4, trips, 0));
    trips.clear();
    contacts.values().forEach(contact -> trips.add(contact.lastingTripMillis));
    self.queueing().probedTwice(Draws.highestBut(contacts.size() / 2, trips, 0));
  }

  /** If only answers told, the worse the queues were, the later a node would know of them. */
  private long tripMillis(Contact contact) {
    return self.spareTime().isShortOfCpu()
        ? Math.max(contact.tripMillis, self.uptimeMillis() - contact.awaitedMillis)
        : contact.tripMillis;
  }

  private long overdueMillis() {
    return self.queueing().stretchForAnswer(periodMillis() + RETRY_MILLIS);
  }

  private long periodMillis() {
    long usualMillis = contacts.size() < self.profile().mostSeatsToCompare() ? 1_000 : 3_000;
    return usualMillis
        + Math.max(self.queueing().answerMillis(), self.queueing().backoffMillis() / 2);
  }
}
