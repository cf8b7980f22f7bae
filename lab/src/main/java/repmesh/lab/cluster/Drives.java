package repmesh.lab.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Gives each node a drive that can lose power: an ext4 image, mounted on its data folder. What a
 * node has not synced is in the page cache and not in the image, so a copy of the image is what a
 * blackout would leave. Needs the right to mount. Closing it, or Ctrl-C, unmounts the drives.
 */
public final class Drives implements AutoCloseable {
  /** The image is sparse. */
  private static final String SIZE = "2G";

  private final Cluster cluster;
  private final Map<Path, Path> imageByFolder = new LinkedHashMap<>();
  private final AtExit atExit = new AtExit(this::close);

  public Drives(Cluster cluster) {
    this.cluster = cluster;
  }

  /** Moves the data of every node onto a drive. The nodes must be dead. */
  public synchronized void insert() {
    for (Member member : cluster.members()) {
      Path image = member.data().resolveSibling("drive.img");
      run(
          "mkfs.ext4",
          "-q",
          "-F",
          "-E",
          "lazy_journal_init=1",
          "-d",
          "" + member.data(),
          "" + image,
          SIZE);
      mount(image, member.data());
    }
  }

  /** Returns what kills every node within microseconds, where a command would take milliseconds. */
  public Runnable mainSwitch() {
    List<ProcessHandle> nodes =
        cluster.processes().of(cluster.members()).stream()
            .flatMap(node -> ProcessHandle.of(node.pid()).stream())
            .toList();
    return () -> nodes.forEach(ProcessHandle::destroyForcibly);
  }

  /** Leaves each dead node a plain folder with only what had reached its drive. */
  public synchronized void dropWhatWasNotSynced() {
    Map<Path, Path> drives = Map.copyOf(imageByFolder);
    drives.values().forEach(image -> run("cp", "--sparse=always", "" + image, image + ".left"));
    drives.forEach((data, image) -> {
      unmount(data);
      Folder.deleteTree(data);
      try {
        Path left = Files.createDirectory(data.resolveSibling("left"));
        mount(Path.of(image + ".left"), left);
        Folder.copyTree(left, data);
        unmount(left);
        Files.delete(left);
      } catch (IOException e) {
        throw new ClusterException("read what is left of " + data, e);
      }
    });
  }

  @Override
  public synchronized void close() {
    List.copyOf(imageByFolder.keySet()).forEach(this::unmount);
    atExit.cancel();
  }

  /** Left alone, ext4 would write its journal every 5 s, and so hide a missing sync. */
  private void mount(Path image, Path folder) {
    run("mount", "-o", "loop,noinit_itable,commit=600", "" + image, "" + folder);
    imageByFolder.put(folder, image);
  }

  private void unmount(Path folder) {
    run("umount", "--lazy", "" + folder);
    run("rm", "" + imageByFolder.remove(folder));
  }

  private static void run(String... command) {
    Tool.Result result = Tool.run(List.of(command), "");
    if (!result.succeeded()) {
      throw new ClusterException(
          "a blackout needs mkfs.ext4 and the right to mount, and %s said: %s"
              .formatted(command[0], result.output()));
    }
  }
}
