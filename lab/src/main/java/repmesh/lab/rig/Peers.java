package repmesh.lab.rig;

import java.util.ArrayList;
import java.util.List;
import repmesh.core.decision.Quorums;
import repmesh.core.log.Bulletin;
import repmesh.core.log.Page;
import repmesh.core.log.Relayed;
import repmesh.core.wire.Message;
import repmesh.core.wire.Message.Position;
import repmesh.core.wire.Message.Pull;
import repmesh.core.wire.Wire;
import repmesh.node.net.MessageLinks;

/** The simulated seats as the real node meets them. All that they say is said on one thread. */
final class Peers implements Line.Listener, AutoCloseable {
  private static final int MOST_PULLED_BYTES = 64 << 10;

  private final Cast cast;
  private final View view;
  private final Strand wire;
  private final Exchange exchange;
  private final Library library;
  private final CellStreams streams;
  private final Cellmate cellmate;
  private final Relays relays;
  private final Custody custody;
  private final Holders holders;
  private final Partners partners;
  private final Callers callers;

  /** Hears what the real node says to a member of its cell. */
  interface Cellmate {
    void accused(Message.Accused message);

    void askAccused(int seat);
  }

  Peers(Cast cast, View view, Cellmate cellmate, Pulse pulse) {
    this.cellmate = cellmate;
    this.cast = cast;
    this.view = view;
    exchange = new Exchange(cast, MessageLinks.FRAMING, pulse, this);
    wire = exchange.wire();
    library = new Library(cast);
    streams = new CellStreams(cast, wire, exchange);
    relays = new Relays(cast, wire, view.disk(), streams);
    custody = new Custody(cast, wire, exchange, library, this::sealed);
    holders = new Holders(cast, wire, library, this::sealed);
    partners = new Partners(cast, library);
    callers = new Callers(cast, wire, exchange, library, partners);
  }

  void start() {
    exchange.start();
    wire.after(0, callers::start);
    streams.start();
  }

  CellStreams streams() {
    return streams;
  }

  Custody custody() {
    return custody;
  }

  void crash(List<Integer> seats, long killMillis, long restartMillis) {
    exchange.crash(seats, killMillis, restartMillis, custody::restarted);
  }

  @Override
  public void up(Line line) {
    callers.linkUp(line);
  }

  @Override
  public void receive(Line line, byte[] frame) {
    switch (Wire.decode(frame)) {
      case Message.AskTail ask -> holders.askTail(line, ask.claim());
      case Message.Hold hold -> holders.hold(line, hold.draft());
      case Message.DraftCopy copy -> holders.hold(line, copy.draft());
      case Message.Seal seal -> holders.seal(line, seal.number(), seal.seal());
      case Message.Keep keep -> holders.keep(line, keep.page());
      case Message.Lack lack -> custody.lack(line, lack.number());
      case Message.Fetch fetch ->
          line.send(new Message.Fetched(fetch.request(), library.fetch(fetch)));
      case Message.AskInventory ask ->
          line.send(new Message.Inventory(ask.request(), library.holdings(ask.reporters()), 0));
      case Message.AskFirstLog ask ->
          line.send(new Message.FirstLog(ask.reporter(), ask.reporter()));
      case Message.AskGuests _ -> line.send(new Message.Guests(List.of(), List.of()));
      case Message.Follow follow -> relays.follow(line, follow);
      case Message.Relay relay -> relay.pages().forEach(this::timeRelay);
      case Pull pull -> serve(line, pull);
      case Message.Heads heads -> partners.heads(line, heads);
      case Message.Probe probe ->
          line.send(
              new Message.Echo(probe.nonce(), cast.clock.wallMillis(), cast.clock.wallMillis()));
      case Message.AskSummary ask -> showSummary(line, ask);
      case Message.AskChanges ask -> showChanges(line, ask);
      case Message.Changes changes -> callers.changes(line, changes);
      case Message.Accused accused -> cellmate.accused(accused);
      case Message.AskAccused _ -> cellmate.askAccused(line.seat);
      case Message.Tail _,
          Message.AllAccused _,
          Message.AskRoster _,
          Message.Held _,
          Message.Kept _,
          Message.Fetched _,
          Message.Inventory _,
          Message.FirstLog _,
          Message.Guests _,
          Message.Search _,
          Message.Found _,
          Message.AskStretch _,
          Message.Stretch _,
          Message.Pulled _,
          Message.Papers _,
          Message.Echo _,
          Message.AskLastPage _,
          Message.LastPage _,
          Message.Excerpts _,
          Message.Notices _,
          Message.NodeSummary _ -> {
        // Answers, which cost the node its work and change nothing here.
      }
    }
  }

  @Override
  public void close() {
    exchange.close();
  }

  private void sealed(Page page) {
    library.add(page);
    relays.sealed(page.bulletin());
    view.sealed(page.bulletin());
  }

  private void timeRelay(Relayed page) {
    wire.pulse().relayWait.recordValue(library.millisSinceSeal(page));
  }

  private void serve(Line line, Pull pull) {
    var bulletins = new ArrayList<Bulletin>();
    int room = MOST_PULLED_BYTES;
    int served = 0;
    for (; served < pull.from().size() && room > 0; served++) {
      Position from = pull.from().get(served);
      for (Bulletin bulletin :
          library.run(line.seat, from.reporter(), from.number(), pull.sinceMillis(), room)) {
        bulletins.add(bulletin);
        room -= bulletin.weight();
      }
    }
    line.send(new Message.Pulled(bulletins, served));
  }

  /** A colluder says that nothing is new, and that it is current. */
  private void showChanges(Line line, Message.AskChanges ask) {
    if (cast.isHonest(line.seat)) {
      view.changes(ask, changes -> wire.after(0, () -> line.send(changes)));
    } else {
      byte[] noRows = Quorums.encode(List.of(), cast.clock.wallMillis());
      line.send(new Message.Changes(ask.request(), new Message.Cursor(1, 0, null), noRows, 0, 0));
    }
  }

  private void showSummary(Line line, Message.AskSummary ask) {
    if (ask.subject() == Message.AskSummary.Subject.HEADS) {
      line.send(new Message.NodeSummary(ask.request(), partners.summary(line.seat)));
    } else {
      view.credibility(
          ask,
          content ->
              wire.after(0, () -> line.send(new Message.NodeSummary(ask.request(), content))));
    }
  }
}
