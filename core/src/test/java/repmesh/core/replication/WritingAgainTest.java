package repmesh.core.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.core.replication.Writes.awaitWritable;
import static repmesh.core.replication.Writes.post;
import static repmesh.core.replication.Writes.verdict;
import static repmesh.core.replication.Writes.write;

import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import repmesh.core.log.PageStore;
import repmesh.core.log.StoredPage;
import repmesh.core.roster.SignedRoster;
import repmesh.core.testing.MemoryFolder;
import repmesh.core.testing.TestMesh;
import repmesh.core.testing.TestNode;

/** Faults that must not stop a key's writes for good. */
class WritingAgainTest {
  private static final long OVER_AN_HOUR_MILLIS = 3_660_000;

  private final TestMesh mesh = TestMesh.ready(7, 1);
  private final TestNode author = mesh.node(0);

  @Test
  void aNodeThatMissesAGrowthInALongCutSignsNoPageThatItsHoldersRefuse() {
    missAGrowthAndWrite(_ -> {});
  }

  @Test
  void norDoesOneThatWasSuspended() {
    missAGrowthAndWrite(node -> node.suspend(OVER_AN_HOUR_MILLIS, true));
  }

  @Test
  void norDoesOneThatRestartsOnAnIsland() {
    write(mesh, 0, 1);
    mesh.cut(seat -> seat < 3);
    SignedRoster grown =
        TestMesh.sign(mesh.founders().roster().add(TestMesh.applicant(7), mesh.nowMillis()));
    mesh.node(3).core().enrol(grown, _ -> {});
    mesh.add(7, grown, null).start();
    mesh.run(30_000);
    mesh.nodes().subList(3, 8).forEach(TestNode::kill);
    author.kill();
    mesh.run(OVER_AN_HOUR_MILLIS);
    author.start();
    mesh.nodes().subList(3, 8).forEach(TestNode::start);
    mesh.run(5_000);

    assertThat(post(mesh, 0, "key-2", verdict(2))).isInstanceOf(Outcome.NotDurable.class);
    mesh.heal();
    mesh.run(30_000);

    write(mesh, 0, 2);
  }

  @Test
  void aLostFileOfKeysWaitsForNoPageThatTheOthersHaveArchived() {
    writeAndArchive();
    author.data().wipe();
    MemoryFolder.Content folder = author.besideKey().backup();
    folder.values().remove("keys");
    author.besideKey().restore(folder);
    author.start();
    mesh.run(60_000);

    write(mesh, 0, 101);
  }

  @Test
  void norForMoreThanOneHolderThatHasEachPagesKeys() {
    IntStream.rangeClosed(1, 100).forEach(seq -> write(mesh, 0, seq));
    mesh.run(15_000);
    author.cutPower();
    for (TestNode holder : mesh.nodes().subList(1, 6)) {
      var disk = new PageStore(holder.data());
      disk.put(new StoredPage(Objects.requireNonNull(disk.get(0, 1)).page(), List.of()));
    }
    author.data().wipe();
    MemoryFolder.Content folder = author.besideKey().backup();
    folder.values().remove("keys");
    author.besideKey().restore(folder);
    author.start();
    mesh.run(20_000);

    write(mesh, 0, 1);
    write(mesh, 0, 101);
  }

  @Test
  void aLostTailIsRecoveredFromADiskWhoseFirstPagesAreArchived() {
    writeAndArchive();
    author.besideKey().wipe();
    author.start();
    var _ = author.core().attestDisk();
    mesh.run(60_000);

    write(mesh, 0, 101);
  }

  @Test
  void soIsOneWhoseEveryPageIsArchived() {
    writeAndArchive();
    mesh.nodes().forEach(node -> node.data().archive(0, 100));
    author.besideKey().wipe();
    author.start();
    var _ = author.core().attestDisk();
    mesh.run(60_000);

    write(mesh, 0, 101);
    mesh.awaitAll(15_000, node -> node.core().finalHead(0).number() == 101);
  }

  private void writeAndArchive() {
    IntStream.rangeClosed(1, 100).forEach(seq -> write(mesh, 0, seq));
    mesh.run(15_000);
    mesh.nodes().forEach(node -> node.data().archive(0, 10));
    author.cutPower();
  }

  private void missAGrowthAndWrite(Consumer<TestNode> meanwhile) {
    write(mesh, 0, 1);
    mesh.cut(seat -> seat == 0);
    SignedRoster grown =
        TestMesh.sign(mesh.founders().roster().add(TestMesh.applicant(7), mesh.nowMillis()));
    mesh.node(1).core().enrol(grown, _ -> {});
    mesh.add(7, grown, null).start();
    mesh.await(30_000, () -> mesh.node(1).core().rosterInForce().seatCount() == 8);
    // The others play no part in that hour, and it passes sooner without them.
    mesh.nodes().subList(1, 8).forEach(TestNode::kill);
    meanwhile.accept(author);
    mesh.run(OVER_AN_HOUR_MILLIS + 1_000);
    mesh.nodes().subList(1, 8).forEach(TestNode::start);
    assertThat(post(mesh, 0, "key-2", verdict(2))).isInstanceOf(Outcome.NotDurable.class);
    mesh.heal();
    mesh.run(30_000);

    write(mesh, 0, 2);
    awaitWritable(mesh, 0);
  }
}
