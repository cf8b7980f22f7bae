package repmesh.node.fuzz;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import repmesh.node.api.RequestTarget;
import repmesh.node.store.DiskTarget;

/** What scripts/fuzz hands to Jazzer. */
public final class Fuzzer {
  static final Map<String, Supplier<Target>> TARGETS =
      new TreeMap<>(
          Map.of(
              "wire", WireTarget::new,
              "record", RecordTarget::new,
              "peer", PeerTarget::new,
              "disk", DiskTarget::new,
              "request", RequestTarget::new,
              "config", ConfigTarget::new,
              "roster", RosterTarget::new));

  private static @Nullable Target target;

  private Fuzzer() {}

  /** Writes each target's seeds to a folder of its name, under the one given. */
  public static void main(String[] args) throws IOException {
    for (var named : TARGETS.entrySet()) {
      Path corpus = Files.createDirectories(Path.of(args[0], named.getKey()));
      List<byte[]> seeds = named.getValue().get().seeds();
      for (int i = 0; i < seeds.size(); i++) {
        Files.write(corpus.resolve("seed-" + i), seeds.get(i));
      }
    }
  }

  public static void fuzzerInitialize(String[] args) {
    target = Objects.requireNonNull(TARGETS.get(args[0]), "no such target").get();
  }

  public static void fuzzerTestOneInput(byte[] input) throws IOException {
    Objects.requireNonNull(target).take(input);
  }
}
