package repmesh.lab.sim.world;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.bytes.Hash;
import repmesh.core.log.Allowance;
import repmesh.core.log.Body;
import repmesh.core.log.Entry;
import repmesh.core.log.EntryTree;
import repmesh.core.log.Header;
import repmesh.core.log.News;
import repmesh.core.log.Page;
import repmesh.core.log.SealedHeader;
import repmesh.core.shelf.Vault;
import repmesh.core.wire.Message;

/** Goes on with the logs of seats that have stopped, so that a test chooses each page. */
final class ScriptedLogs {
  private final World world;
  private final Map<Machine, Header> heads = new HashMap<>();

  ScriptedLogs(World world) {
    this.world = world;
  }

  void killAndTakeOver(Machine seat) {
    var vault = new Vault(seat.disk());
    Page last = vault.get(seat.number(), vault.highest(seat.number()));
    heads.put(seat, Objects.requireNonNull(last).header());
    seat.kill();
  }

  /** The holders get the whole page, and the followers its news. */
  void append(
      Machine ghost,
      List<Entry> entries,
      News news,
      List<Machine> holders,
      List<Machine> followers) {
    Page page = next(ghost, entries, news);
    heads.put(ghost, page.header());
    var relay = new Message.Relay(List.of(page.bulletin()));
    holders.forEach(it -> it.call(node -> node.receive(ghost.number(), new Message.Keep(page))));
    followers.forEach(it -> it.call(node -> node.receive(ghost.number(), relay)));
  }

  Page next(Machine ghost, List<Entry> entries, News news) {
    Header last = Objects.requireNonNull(heads.get(ghost));
    byte[] body = ByteWriter.encode(new Body(entries, List.of())::write);
    byte[] newsBytes = ByteWriter.encode(news::write);
    long stamp = world.wallMillis();
    Allowance allowance = Allowance.toWrite(world.roster().roster(), ghost.number());
    var header =
        new Header(
            ghost.number(),
            last.number() + 1,
            last.stampMillis(),
            stamp,
            allowance.paidUntil(
                last.paidUntilMillis(), stamp, Math.max(entries.size(), news.size())),
            allowance.quota().usedUntil(last, stamp, news),
            last.nextSeq(),
            entries.size(),
            last.number() == 0 ? Hash.NONE : last.hash(),
            EntryTree.hashOf(body),
            Hash.of(newsBytes));
    Hash mesh = world.roster().roster().meshId();
    return new Page(
        header, newsBytes, body, SealedHeader.sign(header, mesh, ghost.signer()).seal());
  }
}
