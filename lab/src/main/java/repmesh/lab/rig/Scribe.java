package repmesh.lab.rig;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.bytes.Hash;
import repmesh.core.decision.Demand;
import repmesh.core.log.Allowance;
import repmesh.core.log.Body;
import repmesh.core.log.ContestAnswer;
import repmesh.core.log.Entry;
import repmesh.core.log.EntryTree;
import repmesh.core.log.Excerpt;
import repmesh.core.log.Header;
import repmesh.core.log.News;
import repmesh.core.log.Notice;
import repmesh.core.log.Page;
import repmesh.core.log.Prefix;
import repmesh.core.log.Relayed;
import repmesh.core.log.RequestKey;
import repmesh.core.log.SealedHeader;
import repmesh.core.log.Sequel;
import repmesh.core.quorum.Rules;
import repmesh.core.table.Salt;
import repmesh.core.telling.Cell;
import repmesh.core.telling.CellExchange;
import repmesh.core.telling.Pace;
import repmesh.core.telling.Teller;
import repmesh.core.untold.UntoldVerdicts;
import repmesh.core.wire.Message.AllAccused;
import repmesh.lab.pace.SimulatedCell;

/** Writes one simulated seat's log, at the pace and within the allowance of a real author. */
final class Scribe implements Demand {

  final int seat;
  final long custodyMillis;

  private final Cast cast;
  private final View view;
  private final Pulse pulse;
  private final Teller teller;
  private final Allowance allowance;
  private final SplittableRandom random;
  private final List<Notice> notices = new ArrayList<>();
  private final List<Entry> request = new ArrayList<>();
  private final List<Entry> entries = new ArrayList<>();
  private final List<Body.Request> requests = new ArrayList<>();
  private final BitSet refused = new BitSet();
  private final ArrayDeque<Excerpt> excerpts = new ArrayDeque<>();
  private final ArrayDeque<ContestAnswer> answers = new ArrayDeque<>();
  private final Pace pace;
  private @Nullable Carriers carriers;
  private long carriedAtMillis;
  private int offered;
  private int offeredAtDraft;
  private Header last;
  private long freeAtMillis;
  private long floodedAtMillis;

  Scribe(int seat, Cast cast, View view, SimulatedCell cell, CellStreams streams, Pulse pulse) {
    this.seat = seat;
    this.cast = cast;
    this.view = view;
    this.pulse = pulse;
    custodyMillis = cast.custodyMillis(seat);
    Cell cellmates = cast.tellsEverything(seat) ? new NoRoom() : cell.seenBy(seat);
    teller = new Teller(this, cellmates, Rules.DEFAULT, cast.seats(), new Salt(seat));
    teller.recalledAll();
    boolean isHeard = cast.cellOf(seat) == cast.cellOf(cast.node);
    cell.join(seat, teller, isHeard ? one -> streams.announced(seat, one) : _ -> {});
    allowance = Allowance.toWrite(cast.directory.roster(), seat);
    pace = Pace.of(cast.seats());
    random = new SplittableRandom(seat);
    last = Header.origin(seat);
  }

  /** Seats that began together would stay in step. */
  void startAt(long uptimeMillis, long spreadMillis) {
    freeAtMillis = uptimeMillis + random.nextLong(spreadMillis);
  }

  /** Adds to the request that the next {@link #poll} takes. */
  void offer(Entry entry) {
    request.add(entry);
  }

  void wanted(Prefix prefix, long uptimeMillis) {
    teller.wanted(prefix, uptimeMillis);
  }

  AllAccused allAccused() {
    return CellExchange.allHeld(teller, cast.clock.wallMillis());
  }

  /** This seat is to die, and these witnesses will speak for it. */
  void leaveTo(Carriers witnesses) {
    carriers = witnesses;
  }

  void carry(Excerpt excerpt) {
    excerpts.add(excerpt);
  }

  /** No simulated seat holds a page, so it answers for the held logs at once. */
  void contested(Prefix prefix) {
    if (cast.isAlive(seat)) {
      for (ContestAnswer.Scope scope : ContestAnswer.Scope.values()) {
        answers.add(new ContestAnswer(prefix, scope));
      }
    }
  }

  void notice(Notice notice) {
    notices.add(notice);
  }

  /** Which of the entries offered, counted from 0, met a dead seat or a spent allowance. */
  BitSet refused() {
    return refused;
  }

  /** Returns a page if one is drafted now. It has its seal, though that is not due yet. */
  @Nullable Page poll(long uptimeMillis, long stampMillis, boolean floods) {
    if (!request.isEmpty()) {
      takeRequest(uptimeMillis, stampMillis);
    }
    if (!cast.isAlive(seat)) {
      loseWhatWaits();
      haveWitnessesSpeak(uptimeMillis, stampMillis);
      return null;
    }
    boolean carries =
        !(excerpts.isEmpty() && answers.isEmpty())
            && uptimeMillis >= carriedAtMillis + pace.hurryMillis();
    if (uptimeMillis < freeAtMillis
        || (!carries && uptimeMillis < teller.dueMillis(uptimeMillis, !entries.isEmpty()))) {
      return null;
    }
    if (floods) {
      flood(uptimeMillis, stampMillis);
    }
    floodedAtMillis = uptimeMillis;
    freeAtMillis = uptimeMillis + Math.max(custodyMillis, (long) (2 * allowance.pageMillis()));
    int room = allowance.room(last, stampMillis);
    return room < entries.size() ? null : draft(uptimeMillis, stampMillis, room);
  }

  @Override
  public boolean isBehindItsPeers() {
    return false;
  }

  @Override
  public boolean isCurrent() {
    return true;
  }

  @Override
  public long quietUntilMillis(Prefix prefix) {
    return view.quietUntilMillis(prefix);
  }

  @Override
  public int headroom(Prefix prefix) {
    return view.headroom(prefix);
  }

  @Override
  public boolean hasNotices() {
    return !notices.isEmpty();
  }

  @Override
  public List<Notice> takeNotices(int max) {
    List<Notice> first = notices.subList(0, Math.clamp(max, 0, notices.size()));
    List<Notice> taken = List.copyOf(first);
    first.clear();
    return taken;
  }

  /** Each request has an idempotency key, as the benchmark's own do. */
  private void takeRequest(long uptimeMillis, long stampMillis) {
    if (request.size() > spare(stampMillis)) {
      refused.set(offered, offered + request.size());
      pulse.refused.add(request.size());
    } else {
      var key = new RequestKey(random.nextLong(), random.nextLong());
      requests.add(new Body.Request(key, entries.size(), request.size()));
      entries.addAll(request);
      teller.posted(request, uptimeMillis);
    }
    offered += request.size();
    request.clear();
  }

  /** It was in no page, so it was never acknowledged, and no block is owed for it. */
  private void loseWhatWaits() {
    refused.set(offeredAtDraft, offered);
    offeredAtDraft = offered;
    pulse.refused.add(entries.size());
    entries.clear();
    requests.clear();
  }

  private void haveWitnessesSpeak(long uptimeMillis, long stampMillis) {
    if (carriers == null
        || stampMillis - carriers.lastStampMillis()
            < pace.heartbeatMillis() + UntoldVerdicts.LATE_MILLIS) {
      return;
    }
    carriers.passOnTail(prefix -> headroom(prefix) == BLOCKED);
    if (teller.hasNews()) {
      carriers.passOn(
          teller.tell(List.of(), stampMillis, uptimeMillis, News.MAX_ITEMS).items(), stampMillis);
      teller.sealed(stampMillis, uptimeMillis);
    }
  }

  private News withExcerpts(News own, int room, long uptimeMillis) {
    var taken = new ArrayList<Excerpt>();
    int left = (room - own.size()) * 3 / 4;
    while (!excerpts.isEmpty() && excerpts.getFirst().size() <= left) {
      left -= excerpts.getFirst().size();
      taken.add(excerpts.removeFirst());
    }
    carriedAtMillis =
        taken.isEmpty() && excerpts.isEmpty() && answers.isEmpty() ? carriedAtMillis : uptimeMillis;
    var given = new ArrayList<ContestAnswer>();
    while (!answers.isEmpty() && given.size() < left) {
      given.add(answers.removeFirst());
    }
    return own.carrying(taken).answering(given);
  }

  /** Leaves half the allowance for the colluder's part in the trace. */
  private void flood(long uptimeMillis, long stampMillis) {
    long due = cast.floodPerSecond(seat) * (uptimeMillis - floodedAtMillis) / 1_000;
    int room = spare(stampMillis) - Header.MAX_ENTRIES / 2;
    for (long i = Math.min(due, room); i > 0; i--) {
      entries.add(Flood.draw(random));
    }
  }

  private int spare(long stampMillis) {
    return Math.min(allowance.clientRoom(last, stampMillis), Header.MAX_ENTRIES) - entries.size();
  }

  /** Only a witness ever sees the entries, so those of other logs are not written out. */
  private Page draft(long uptimeMillis, long stampMillis, int room) {
    int newsRoom = Math.min(room, News.MAX_ITEMS);
    News news =
        withExcerpts(
            teller.tell(entries, stampMillis, uptimeMillis, newsRoom), newsRoom, uptimeMillis);
    teller.sealed(stampMillis, uptimeMillis);
    byte[] newsBytes = ByteWriter.encode(news::write);
    byte[] body =
        cast.nodeWitnesses(seat) || carriers != null
            ? ByteWriter.encode(new Body(entries, requests)::write)
            : new byte[0];
    last =
        new Header(
            seat,
            last.number() + 1,
            last.stampMillis(),
            stampMillis,
            allowance.paidUntil(
                last.paidUntilMillis(), stampMillis, Math.max(entries.size(), news.size())),
            allowance.quota().usedUntil(last, stampMillis, news),
            last.nextSeq(),
            entries.size(),
            last.number() == 0 ? Hash.NONE : last.hash(),
            EntryTree.hashOf(body),
            Hash.of(newsBytes));
    entries.clear();
    requests.clear();
    offeredAtDraft = offered;
    var page =
        new Page(
            last, newsBytes, body, SealedHeader.sign(last, cast.meshId(), cast.key(seat)).seal());
    if (carriers != null) {
      carriers.sealed(page);
    }
    pulse.pages.increment();
    pulse.items.add(news.items().size() + news.notices().size());
    news.excerpts().forEach(excerpt -> pulse.items.add(excerpt.items().size()));
    pulse.newsBytes.add(newsBytes.length);
    Sequel relayed = Sequel.of(page.bulletin());
    pulse.headerBytes.add(
        ByteWriter.encode(out -> Relayed.write(relayed, out)).length - newsBytes.length);
    return page;
  }

  /** A colluder that ignores the rule, and leaves nothing cold untold. */
  private static final class NoRoom implements Cell {
    @Override
    public boolean leavesUntold() {
      return false;
    }

    @Override
    public boolean announce(int fingerprint) {
      return false;
    }

    @Override
    public boolean isWithinBound(int fingerprint, long stampMillis) {
      return false;
    }
  }
}
