package repmesh.core.legacy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.bytes.Hash;
import repmesh.core.host.Signatures;
import repmesh.core.log.Page;
import repmesh.core.log.PageHeader;
import repmesh.core.log.PageStore;
import repmesh.core.log.StoredPage;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.log.entry.RequestKey;
import repmesh.core.migration.MemoryMigration;
import repmesh.core.migration.MergedHeads;
import repmesh.core.replication.Outcome;
import repmesh.core.replication.finality.Finality;
import repmesh.core.replication.read.Reading;
import repmesh.core.roster.Directory;
import repmesh.core.roster.Domain;
import repmesh.core.roster.Rules;
import repmesh.core.roster.SignedRoster;
import repmesh.core.testing.MemoryFolder;
import repmesh.core.testing.TestMesh;
import repmesh.core.testing.TestNode;

/**
 * A stopped mesh, whose folders a test fills as disk version 8 did. Entry n of a log is verdict n.
 */
public final class OldMesh {
  static final long MINUTE_MILLIS = 60_000;
  static final long STOP_MILLIS = TestMesh.START_MILLIS - MINUTE_MILLIS;

  public final TestMesh mesh;
  private @Nullable MergedHeads heads;

  public OldMesh(int seats, long seed) {
    mesh = new TestMesh(seats, seed, Rules.DEFAULT);
    for (TestNode node : mesh.nodes()) {
      node.cutPower();
      node.data().wipe();
      save(node.number(), "expects-last-seal", out -> out.u8(1));
      saveForks(node.number(), List.of());
      saveDebt(node.number(), 0, 0);
    }
  }

  static Entry verdict(long number) {
    return new Entry(Kind.ATTACK, Prefix.v4(0x2d000000 + (int) number, 32), Category.SCAN, 100);
  }

  public static Reading entries(int first, int last) {
    return new Reading.Entries(
        first, IntStream.rangeClosed(first, last).mapToObj(OldMesh::verdict).toList());
  }

  /** Such a seat seals pages even while it has no entries, so its last seal outlasts a wipe. */
  void wipe(int node) {
    store(log(node, 5, _ -> false));
    mesh.node(node).data().wipe();
  }

  /** Version 6 had no folder beside the key. */
  void beOfVersionSix() {
    for (TestNode node : mesh.nodes()) {
      node.kill();
      node.besideKey().wipe();
      MemoryFolder.Content data = node.data().backup();
      data.values().remove(LegacyValues.PREFIX + "expects-last-seal");
      node.data().restore(data);
      save(node.number(), "claim-" + node.number(), out -> out.number(1));
    }
  }

  /** A page a second up to the stop. Each of those that are named has one entry, with a key. */
  public List<LegacyPage> log(int author, int pages, IntPredicate hasEntry) {
    var log = new ArrayList<LegacyPage>();
    for (int page = 1; page <= pages; page++) {
      LegacyPage before = page == 1 ? null : log.getLast();
      List<Entry> entries = hasEntry.test(page) ? List.of(verdict(nextSeq(before))) : List.of();
      log.add(after(author, before, STOP_MILLIS - 1_000L * (pages - page), entries));
    }
    return log;
  }

  LegacyPage after(int author, @Nullable LegacyPage before, long stampMillis, List<Entry> entries) {
    return after(mesh, author, before, stampMillis, entries);
  }

  /** A key of any mesh can sign in the old format. */
  public static LegacyPage after(
      TestMesh mesh,
      int author,
      @Nullable LegacyPage before,
      long stampMillis,
      List<Entry> entries) {
    RequestKey key = RequestKey.of("key-" + nextSeq(before));
    var body = new ByteWriter();
    body.list(entries, Entry::write);
    body.optional(
        entries.isEmpty() ? null : key,
        (_, out) -> {
          out.fixed64(key.high());
          out.fixed64(key.low());
          out.number(0);
          out.number(entries.size());
        });
    PageHeader last = before == null ? PageHeader.origin(author) : PageHeader.of(before.header());
    var header =
        new LegacyHeader(
            author,
            last.number() + 1,
            last.stampMillis(),
            stampMillis,
            stampMillis,
            stampMillis,
            last.nextSeq(),
            entries.size(),
            0,
            0,
            last.head().hash(),
            LegacyPage.rootOf(LegacyPage.leavesOf(body.toBytes())),
            Hash.of(new byte[0]));
    Signatures own = mesh.node(author).signatures();
    return new LegacyPage(
        header,
        new byte[0],
        body.toBytes(),
        own.signer().sign(Domain.SEAL.message(own.mesh(), header::write)));
  }

  public boolean holdsWhole(int node, int log) {
    return Finality.holdsWhole(new Directory(mesh.founders().roster()), node, log);
  }

  /** With its author and its witnesses, and with the last seal beside the key. */
  public void store(List<LegacyPage> log) {
    int author = log.getFirst().header().reporter();
    store(log, node -> holdsWhole(node, author));
    seal(log.getLast());
  }

  void store(List<LegacyPage> pages, IntPredicate nodes) {
    List<StoredPage> stored =
        pages.stream().map(it -> new StoredPage(Page.of(it), List.of())).toList();
    nodes(nodes).forEach(node -> stored.forEach(new PageStore(node.data())::put));
  }

  void seal(LegacyPage last) {
    var seal = new ByteWriter();
    last.header().write(seal);
    seal.raw(last.signature());
    mesh.node(last.header().reporter())
        .besideKey()
        .save("tail", LegacyKeyFiles.encode(seal.toBytes(), null));
  }

  /** Each is two pages. */
  void saveForks(int node, List<List<LegacyPage>> forks) {
    save(
        node,
        "papers",
        out -> {
          out.number(15);
          out.optional(mesh.founders(), SignedRoster::write);
          out.number(0);
          out.list(
              forks,
              (pair, to) -> {
                pair.getFirst().header().write(to);
                to.raw(pair.getFirst().signature());
                pair.getLast().seal().write(to);
              });
        });
  }

  void saveQuorums(int node, List<LegacyQuorums> rows) {
    var table = new ByteWriter();
    table.number(STOP_MILLIS);
    table.list(
        rows,
        (row, out) -> {
          row.prefix().write(out);
          for (long millis : new long[] {row.attackMillis(), row.clearMillis(), 0}) {
            out.number(millis == 0 ? 0 : 2 * (STOP_MILLIS - millis) + 1);
          }
        });
    save(
        node,
        "decisions",
        out -> {
          out.number(1);
          out.bytes(table.toBytes());
        });
  }

  void saveDebt(int node, int debtor, int errors) {
    long minute = STOP_MILLIS / MINUTE_MILLIS;
    save(
        node,
        "trust",
        out -> {
          LongStream.of(1, 0, minute - 10, 1, debtor, errors * 1_024L, 0).forEach(out::number);
          out.raw(new byte[22]);
          LongStream.of(minute - 10, 0, minute, 0).forEach(out::number);
        });
  }

  void save(int node, String name, Consumer<ByteWriter> value) {
    mesh.node(node).data().save(LegacyValues.PREFIX + name, ByteWriter.encode(value));
  }

  public void start(IntPredicate nodes) {
    nodes(nodes)
        .forEach(node -> {
          node.data().flush();
          node.besideKey().flush();
          new MemoryMigration(node).run(heads);
          node.start();
        });
  }

  /** As an operator does before the first start. Later starts find the result beside their keys. */
  public void mergeHeads(IntPredicate nodes, Integer... split) {
    heads = MemoryMigration.merge(nodes(nodes).toList(), Set.of(split));
  }

  public void awaitFinal(int log, long page) {
    mesh.awaitAll(2 * MINUTE_MILLIS, node -> node.core().finalHead(log).number() >= page);
  }

  Reading read(int node, int log, int from, int limit, boolean local) {
    List<Reading> answer = mesh.node(node).read(log, from, limit, local);
    mesh.await(16_000, () -> !answer.isEmpty());
    return answer.getFirst();
  }

  /** Posts verdict n under its key, which is a retry if the log has it, and demands number n. */
  public void write(int node, long seq) {
    mesh.await(MINUTE_MILLIS, () -> mesh.node(node).core().writeObstacle() == null);
    List<Outcome> outcome = mesh.node(node).post("key-" + seq, verdict(seq));
    mesh.await(6_000, () -> !outcome.isEmpty());
    assertThat(outcome).containsExactly(new Outcome.Acknowledged(seq, seq));
  }

  private Stream<TestNode> nodes(IntPredicate numbers) {
    return mesh.nodes().stream().filter(node -> numbers.test(node.number()));
  }

  private static long nextSeq(@Nullable LegacyPage last) {
    return last == null ? 1 : last.header().firstSeq() + last.header().entryCount();
  }
}
