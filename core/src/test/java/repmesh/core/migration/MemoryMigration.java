package repmesh.core.migration;

import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.membership.SavedMembership;
import repmesh.core.roster.Directory;
import repmesh.core.roster.Rules;
import repmesh.core.testing.FakeSigner;
import repmesh.core.testing.MemoryFolder;
import repmesh.core.testing.TestNode;

/** What a real node and its operator do with the folders of a {@link TestNode} that is down. */
public record MemoryMigration(TestNode node) implements KeyFiles {
  public void run(@Nullable MergedHeads heads) {
    new Migration(
            directory(),
            node.number(),
            Rules.DEFAULT,
            FakeSigner.VERIFIER,
            node.data(),
            node.besideKey(),
            this,
            disk -> ((MemoryFolder) disk).flush())
        .run(heads);
  }

  public static MergedHeads merge(List<TestNode> nodes, Set<Integer> split) {
    var merge = new HeadsMerge(nodes.getFirst().roster().roster(), FakeSigner.VERIFIER);
    for (TestNode node : nodes) {
      merge.add("file-" + node.number(), new MemoryMigration(node).heads());
    }
    return ByteReader.decode(ByteWriter.encode(merge.result(split)::write), MergedHeads::read);
  }

  NodeHeads heads() {
    NodeHeads heads = NodeHeads.of(directory(), node.number(), Rules.DEFAULT, node.data(), this);
    return ByteReader.decode(ByteWriter.encode(heads::write), NodeHeads::read);
  }

  @Override
  public byte @Nullable [] load(Name name) {
    return node.besideKey().load(nameOf(name));
  }

  @Override
  public void replace(Name name, byte @Nullable [] value) {
    MemoryFolder.Content files = node.besideKey().backup();
    files.values().compute(nameOf(name), (_, _) -> value);
    node.besideKey().restore(files);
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
