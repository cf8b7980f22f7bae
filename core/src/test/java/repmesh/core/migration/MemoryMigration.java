package repmesh.core.migration;

import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.host.Disk;
import repmesh.core.membership.SavedMembership;
import repmesh.core.roster.Directory;
import repmesh.core.roster.Rules;
import repmesh.core.testing.FakeSigner;
import repmesh.core.testing.MemoryFolder;
import repmesh.core.testing.TestNode;

/** What a real node and its operator do with the folders of a {@link TestNode} that is down. */
public final class MemoryMigration implements KeyFiles {
  private static final class CrashException extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  private final TestNode node;
  private final int allowedWrites;
  private int writes;

  public MemoryMigration(TestNode node) {
    this(node, Integer.MAX_VALUE);
  }

  /** It stops before any further write or sync. */
  public MemoryMigration(TestNode node, int allowedWrites) {
    this.node = node;
    this.allowedWrites = allowedWrites;
  }

  /** Tells how often it has written or synced. */
  public int run(@Nullable MergedHeads heads) {
    MemoryFolder data = node.data();
    MemoryFolder history = node.besideKey();
    List.of(data, history).forEach(folder -> folder.beforeEachWrite(this::count));
    try {
      new Migration(
              directory(),
              node.number(),
              Rules.DEFAULT,
              FakeSigner.VERIFIER,
              data,
              history,
              this,
              this::sync)
          .run(heads);
    } catch (CrashException _) {
      // The test decides what that does to the writes that are not synced.
    } finally {
      List.of(data, history).forEach(folder -> folder.beforeEachWrite(() -> {}));
    }
    return writes;
  }

  public static MergedHeads merge(List<TestNode> nodes, Set<Integer> split) {
    var merge = new HeadsMerge(nodes.getFirst().roster().roster(), FakeSigner.VERIFIER);
    for (TestNode node : nodes) {
      var files = new MemoryMigration(node);
      NodeHeads heads =
          NodeHeads.of(files.directory(), node.number(), Rules.DEFAULT, node.data(), files);
      merge.add(
          "file-" + node.number(),
          ByteReader.decode(ByteWriter.encode(heads::write), NodeHeads::read));
    }
    return ByteReader.decode(ByteWriter.encode(merge.result(split)::write), MergedHeads::read);
  }

  @Override
  public byte @Nullable [] load(Name name) {
    return node.besideKey().load(nameOf(name));
  }

  /** As on a real machine, this syncs nothing else, so what waits in the history may be lost. */
  @Override
  public void replace(Name name, byte @Nullable [] value) {
    count();
    MemoryFolder.Content files = node.besideKey().backup();
    files.values().compute(nameOf(name), (_, _) -> value);
    node.besideKey().restore(files);
  }

  private void sync(Disk disk) {
    count();
    ((MemoryFolder) disk).flush();
  }

  private void count() {
    if (writes == allowedWrites) {
      throw new CrashException();
    }
    writes++;
  }

  private Directory directory() {
    return new SavedMembership(
            Migration.preview(node.data()::load, FakeSigner.VERIFIER)::load,
            node.besideKey().load("roster"),
            FakeSigner.VERIFIER,
            node.roster(),
            null)
        .directory();
  }

  private static String nameOf(Name name) {
    return switch (name) {
      case TAIL -> "tail";
      case MARKS -> "marks";
      case KEPT_PAGES -> "kept";
    };
  }
}
