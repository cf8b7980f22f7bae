package repmesh.core.legacy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static repmesh.core.legacy.OldMesh.STOP_MILLIS;
import static repmesh.core.legacy.OldMesh.entries;
import static repmesh.core.legacy.OldMesh.verdict;

import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.certification.CarriedFindings;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.migration.HeadsMerge;
import repmesh.core.migration.KeyFiles;
import repmesh.core.migration.MemoryMigration;
import repmesh.core.migration.MergedHeads;
import repmesh.core.migration.Migration;
import repmesh.core.migration.NodeHeads;
import repmesh.core.replication.read.Reading;
import repmesh.core.roster.RefusedException;
import repmesh.core.roster.Reporter;
import repmesh.core.roster.Roster;
import repmesh.core.roster.Rules;
import repmesh.core.testing.Attacks;
import repmesh.core.testing.FakeSigner;
import repmesh.core.testing.MemoryFolder;
import repmesh.core.testing.TestMesh;
import repmesh.core.testing.TestNode;

class MigrationTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCrashAtAnyWriteEndsInTheSameFolders(boolean losesPower) {
    var old = new OldMesh(7, 1);
    List<LegacyPage> own = old.log(0, 10, _ -> true);
    old.store(own.subList(0, 9), _ -> true);
    old.seal(own.getLast());
    old.save(0, "draft-0", own.getLast()::write);
    List<LegacyPage> other = old.log(1, 10, _ -> true);
    old.store(other.subList(0, 8), _ -> true);
    old.store(other, node -> node > 0);
    old.saveForks(0, List.of(List.of(own.get(3), rival(old, own.get(2)))));
    old.saveQuorums(0, List.of(new LegacyQuorums(verdict(1).prefix(), STOP_MILLIS, 0)));
    old.saveDebt(0, 6, 100);
    MergedHeads heads = MemoryMigration.merge(old.mesh.nodes(), Set.of());
    TestNode node = old.mesh.node(0);
    node.kill();
    MemoryFolder.Content data = node.data().backup();
    MemoryFolder.Content besideKey = node.besideKey().backup();
    int writes = new MemoryMigration(node).run(heads);
    Map<String, String> whole = contentOf(node);

    assertThat(writes).isGreaterThan(10);
    for (int allowed = 0; allowed < writes; allowed++) {
      node.data().restore(data);
      node.besideKey().restore(besideKey);
      assertThat(new MemoryMigration(node, allowed).run(heads)).isEqualTo(allowed);
      if (losesPower) {
        node.cutPower();
      } else {
        node.kill();
      }
      new MemoryMigration(node).run(heads);
      node.cutPower();
      assertThat(contentOf(node)).as("after %d writes", allowed).isEqualTo(whole);
    }
    assertThat(new MemoryMigration(node).run(heads)).as("writes of a later start").isZero();
  }

  @Test
  void oldDataFoldersThatComeBackReviveNoBlockAndLowerNoMark() {
    var old = new OldMesh(7, 2);
    var target = verdict(1_000).prefix();
    IntStream.range(0, 7)
        .forEach(node -> {
          old.store(old.log(node, 3, _ -> true));
          old.saveQuorums(node, List.of(new LegacyQuorums(target, STOP_MILLIS, 0)));
        });
    old.mesh.nodes().forEach(TestNode::kill);
    var backups = old.mesh.nodes().stream().map(node -> node.data().backup()).toList();
    old.start(_ -> true);
    Attacks.awaitReadyWith(old.mesh, target);
    old.write(0, 4);
    old.mesh
        .nodes()
        .subList(1, 5)
        .forEach(node -> node.post(null, new Entry(Kind.CLEAR, target, Category.SCAN, 100)));
    old.mesh.awaitAll(20_000, node -> node.core().decisions().blocksAllowedOrNot().isEmpty());
    old.awaitFinal(0, 4);
    old.mesh.run(10_000);
    for (TestNode node : old.mesh.nodes().subList(2, 7)) {
      node.kill();
      node.data().restore(backups.get(node.number()));
      node.changes().clear();
    }

    old.start(node -> node >= 2);
    assertThat(old.mesh.node(6).core().finalHead(0).number()).isEqualTo(4);
    old.mesh.awaitAll(30_000, Attacks::isFresh);

    assertThat(old.mesh.nodes().subList(2, 7))
        .flatMap(TestNode::changes)
        .noneMatch(change -> change.prefix().equals(target));
    assertThat(old.read(6, 0, 1, 100, false)).isEqualTo(entries(1, 4));
  }

  @ParameterizedTest
  @ValueSource(ints = {11, 13, 15, 16, 17})
  void aMeshWhoseMajorityIsTooSmallIsNotConvertedWithoutItsHeads(int seats) {
    var old = new OldMesh(seats, 3);
    old.store(old.log(0, 3, _ -> true));
    old.mesh.node(0).kill();
    Map<String, String> before = contentOf(old.mesh.node(0));

    assertThatThrownBy(() -> old.start(node -> node == 0))
        .isInstanceOf(RefusedException.class)
        .hasMessageContaining("repmesh migrate");
    old.mesh.node(0).kill();
    assertThat(contentOf(old.mesh.node(0))).isEqualTo(before);
  }

  /** The marks begin with no tag, with a tag and an inherited log, or with a tag and none. */
  @ParameterizedTest
  @CsvSource({"11,-1,true", "11,1,true", "11,0,false", "10,-1,false", "12,1,false", "40,0,false"})
  void marksOfVersion9NeedTheHeadsOnlyIfTheyRestOnTooSmallAMajority(
      int seats, int inheritedLogs, boolean isRefused) {
    TestNode node = new TestMesh(seats, 1, Rules.DEFAULT).node(0);
    node.cutPower();
    var marks = new ByteWriter();
    if (inheritedLogs >= 0) {
      marks.number(Reporter.LIMIT + 1L);
      marks.list(IntStream.range(0, inheritedLogs).boxed().toList(), (it, out) -> out.number(it));
    }
    marks.number(0);
    var files = new MemoryMigration(node);
    files.replace(KeyFiles.Name.MARKS, marks.toBytes());

    if (isRefused) {
      assertThatThrownBy(() -> files.run(null)).hasMessageContaining("repmesh migrate heads");
      files.run(MemoryMigration.merge(List.of(node), Set.of()));
    } else {
      files.run(null);
    }
    assertThat(Migration.hasPresentMarks(files)).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"11,8,true", "11,9,false", "10,1,false"})
  void aMergeIsShortIfTheAbsentSeatsCouldHaveAllCopiesOfAPage(
      int seats, int files, boolean isShort) {
    Roster roster = new TestMesh(seats, 1, Rules.DEFAULT).founders().roster();
    var merge = new HeadsMerge(roster, FakeSigner.VERIFIER);
    for (int node = 0; node < files; node++) {
      merge.add(
          "" + node,
          new NodeHeads(roster.meshId(), node, List.of(), CarriedFindings.NONE, List.of()));
    }

    assertThat(merge.mayLackPages()).isEqualTo(isShort);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 10, 400})
  void oneHonestFileStopsTheMergeOfAnyNumberOfForgedOnes(int forgedPages) {
    var old = new OldMesh(7, 4);
    List<LegacyPage> log = old.log(0, 10, _ -> true);
    old.store(log, node -> node == 6);
    var forged = new ArrayList<>(log.subList(0, 5));
    IntStream.range(0, forgedPages).forEach(_ -> forged.add(rival(old, forged.getLast())));
    old.store(forged, node -> node < 6);

    assertThatThrownBy(() -> old.mergeHeads(_ -> true))
        .isInstanceOf(RefusedException.class)
        .hasMessageContainingAll("sensor-0", "at page 10 in file-6", "--split 0");
  }

  @Test
  void aFileWithAPageThatItsAuthorHasNotSignedIsRefused() {
    var old = new OldMesh(7, 5);
    List<LegacyPage> log = old.log(0, 10, _ -> true);
    old.store(log.subList(0, 9), _ -> true);
    old.store(List.of(log.getLast().withSignature(log.getFirst().signature())), node -> node == 3);

    assertThatThrownBy(() -> old.mergeHeads(_ -> true)).hasMessageContaining("file-3 has pages");
  }

  @Test
  void headsThatAreFarApartAreJoinedByThoseBetween() {
    var old = new OldMesh(7, 6);
    List<LegacyPage> log = old.log(0, 900, page -> page == 1);
    IntStream.range(0, 5)
        .forEach(seat -> old.store(log.subList(0, 100 + 200 * seat), node -> node == seat));

    assertThat(MemoryMigration.merge(old.mesh.nodes(), Set.of()).ends())
        .extracting(end -> end.head().number())
        .containsExactly(900L);
  }

  @Test
  void aSplitLogIsReadUpToItsSplitAndNotSaidToEndThere() {
    var old = new OldMesh(24, 7);
    List<LegacyPage> log = old.log(0, 20, _ -> true);
    old.store(log);
    old.store(List.of(rival(old, log.get(18))), node -> node % 2 == 0 && old.holdsWhole(node, 0));
    old.mergeHeads(_ -> true, 0);

    old.start(node -> node != 0);
    old.mesh.run(30_000);

    int reader = IntStream.range(1, 24).filter(it -> !old.holdsWhole(it, 0)).max().orElseThrow();
    assertThat(old.read(reader, 0, 1, 19, false)).isEqualTo(entries(1, 19));
    assertThat(old.read(reader, 0, 1, 100, false)).isInstanceOf(Reading.Unavailable.class);
  }

  private static LegacyPage rival(OldMesh old, LegacyPage before) {
    return old.after(0, before, before.header().stampMillis() + 1, List.of(verdict(9_999)));
  }

  private static Map<String, String> contentOf(TestNode node) {
    var content = new TreeMap<String, String>();
    Map.of("data ", node.data().backup(), "key ", node.besideKey().backup())
        .forEach((folder, it) -> {
          it.values().forEach((name, bytes) -> content.put(folder + name, hex(bytes)));
          it.pages().forEach((place, bytes) -> content.put(folder + place, hex(bytes)));
        });
    return content;
  }

  private static String hex(byte[] bytes) {
    return HexFormat.of().formatHex(bytes);
  }
}
