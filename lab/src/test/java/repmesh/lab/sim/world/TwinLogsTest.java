package repmesh.lab.sim.world;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.bytes.Hash;
import repmesh.core.log.Body;
import repmesh.core.log.EntryTree;
import repmesh.core.log.Header;
import repmesh.core.log.News;
import repmesh.core.log.Page;
import repmesh.core.log.SealedHeader;
import repmesh.core.quorum.Rules;
import repmesh.core.roster.Directory;
import repmesh.core.roster.Invitation;
import repmesh.core.roster.Signer;
import repmesh.core.wire.Message;
import repmesh.core.wire.Wire;

/** A lying sponsor gives one guest's place to two keys, and keeps their logs a page apart. */
class TwinLogsTest {
  private static final int SEATS = 17;

  /** As often as a guest's allowance lets it write. */
  private static final int PAGE_MILLIS = 80;

  private final List<String> lines = new ArrayList<>();
  private final World world =
      new World(
          Collections.nCopies(SEATS, 0),
          Rules.DEFAULT,
          Physics.TYPICAL,
          new SplittableRandom(1),
          new Trace(lines::add, true));
  private final Machine liar = world.machine(SEATS - 1);
  private final List<Machine> honest = world.members().subList(0, SEATS - 1);

  /** One key's log, in a place that another key has too. */
  private final class Twin {
    final Signer key = world.keys().create((_, _) -> {});
    final Invitation invitation =
        new Directory(world.roster().roster()).invite(liar.signer(), key.key(), "twin");
    final List<Page> pages = new ArrayList<>();

    Page next() {
      Header last = pages.isEmpty() ? Header.origin(invitation.number()) : pages.getLast().header();
      long stamp = world.wallMillis() - 100;
      byte[] body = ByteWriter.encode(new Body(List.of(), List.of())::write);
      byte[] news = ByteWriter.encode(News.NONE::write);
      var header =
          new Header(
              last.reporter(),
              last.number() + 1,
              last.stampMillis(),
              stamp,
              Math.max(last.paidUntilMillis(), stamp) + PAGE_MILLIS,
              stamp,
              1,
              0,
              pages.isEmpty() ? Hash.NONE : last.hash(),
              EntryTree.hashOf(body),
              Hash.of(news));
      byte[] seal = SealedHeader.sign(header, world.roster().roster().meshId(), key).seal();
      pages.add(new Page(header, news, body, seal));
      return pages.getLast();
    }
  }

  @Test
  void honestNodesThatKnowAGuestByDifferentKeysSoonStopAskingEachOtherForItsPages() {
    world.members().forEach(Machine::start);
    world.timeline().runFor(6_000);
    var ahead = new Twin();
    var behind = new Twin();
    int guest = ahead.invitation.number();
    List<Machine> witnesses =
        IntStream.range(0, world.cells().count())
            .mapToObj(cell -> world.machine(world.cells().witness(cell, guest)))
            .toList();
    for (Machine peer : honest) {
      Twin known = witnesses.contains(peer) ? ahead : behind;
      tell(peer, new Message.Papers(null, List.of(known.invitation), List.of()));
    }
    liar.kill();
    world.timeline().runFor(11_000);

    Runnable write =
        () -> {
          Page first = ahead.next();
          Page second = ahead.pages.size() > 1 ? behind.next() : null;
          for (Machine peer : honest) {
            Page page = witnesses.contains(peer) ? first : second;
            if (page != null) {
              tell(peer, new Message.Relay(List.of(page.bulletin())));
            }
          }
          world.timeline().runFor(PAGE_MILLIS);
        };
    lines.clear();
    IntStream.range(0, 150).forEach(_ -> write.run());

    String asked = " Pull[from=[Position[reporter=" + guest;
    assertThat(lines.stream().filter(line -> line.contains(asked)))
        .as("pulls of that log: about one for each pair of nodes with different keys")
        .hasSizeBetween(1, 2 * witnesses.size() * SEATS);
    for (Machine peer : honest) {
      assertThat(peer.node().status().forked()).isEmpty();
      assertThat(peer.node().lastPage(guest)).isGreaterThan(140);
    }
  }

  private void tell(Machine peer, Message message) {
    peer.receive(liar, message, Wire.encode(message).length);
  }
}
