package repmesh.lab.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.stream.Stream;

/** Where everything is in a cluster's folder. */
public record Folder(Path dir) {
  /** Any {@link #SIGNATURES_NEEDED} of this many enrolment keys sign a roster. */
  static final int ENROLMENT_KEYS = 3;

  static final int SIGNATURES_NEEDED = 2;

  /** As many of these sign a change of the policy. */
  static final List<String> POLICY_KEYS = List.of("operator-0", "operator-1", "operator-2");

  static final String ON_CALL_KEY = "on-call";

  /** Resolves links, because a node's process is known by the path of its config. */
  static Folder create(Path dir) {
    try {
      return new Folder(Files.createDirectories(dir).toRealPath());
    } catch (IOException e) {
      throw new ClusterException("make the folder " + dir, e);
    }
  }

  public Path roster() {
    return dir.resolve("roster.json");
  }

  public Path enrolmentKey(int index) {
    return enrolment().resolve(index + ".key");
  }

  /** Of {@link #POLICY_KEYS}, or {@link #ON_CALL_KEY}. */
  public Path policyKey(String name) {
    return policy().resolve(name + ".key");
  }

  /** Enough keys for any change of the policy. */
  public List<Path> policySigners() {
    return POLICY_KEYS.stream().limit(SIGNATURES_NEEDED).map(this::policyKey).toList();
  }

  public Path config(String name) {
    return node(name).resolve("node.toml");
  }

  public Path key(String name) {
    return node(name).resolve("node.key");
  }

  public Path log(String name) {
    return node(name).resolve("node.log");
  }

  Path invitation(String name) {
    return node(name).resolve("invitation.json");
  }

  /** If this file is there, the node is started as a hostile peer, by the options in it. */
  Path tricks(String name) {
    return node(name).resolve("hostile");
  }

  Path data(String name) {
    return node(name).resolve("data");
  }

  Path node(String name) {
    return nodes().resolve(name);
  }

  Path nodes() {
    return dir.resolve("nodes");
  }

  Path enrolment() {
    return dir.resolve("enrolment");
  }

  Path policy() {
    return dir.resolve("policy");
  }

  Path oldDisks() {
    return dir.resolve("old-disks");
  }

  Path manifest() {
    return dir.resolve("cluster.json");
  }

  Path lock() {
    return dir.resolve("cluster.lock");
  }

  /** Takes the folder for a new cluster. Of two launchers that try at once, one fails. */
  void occupy() {
    for (Path part : parts()) {
      if (Files.exists(part)) {
        throw new ClusterException(
            "%s already holds %s; choose another folder, or run `cluster down` and delete this one"
                .formatted(dir, part.getFileName()));
      }
    }
    try {
      Files.createDirectory(nodes());
    } catch (IOException e) {
      throw new ClusterException("make a cluster in " + dir, e);
    }
  }

  /** Deletes the cluster's files, and leaves any others. */
  void vacate() {
    parts().forEach(Folder::deleteTree);
  }

  public static void deleteTree(Path root) {
    if (!Files.exists(root, LinkOption.NOFOLLOW_LINKS)) {
      return;
    }
    try (Stream<Path> paths = Files.walk(root)) {
      for (Path path : paths.toList().reversed()) {
        Files.deleteIfExists(path);
      }
    } catch (IOException e) {
      throw new ClusterException("delete " + root, e);
    }
  }

  static void copyTree(Path from, Path to) {
    try (Stream<Path> paths = Files.walk(from)) {
      for (Path path : paths.toList()) {
        Files.copy(path, to.resolve(from.relativize(path)), StandardCopyOption.COPY_ATTRIBUTES);
      }
    } catch (IOException e) {
      throw new ClusterException("copy " + from, e);
    }
  }

  private List<Path> parts() {
    return List.of(manifest(), nodes(), roster(), enrolment(), policy(), oldDisks(), lock());
  }
}
