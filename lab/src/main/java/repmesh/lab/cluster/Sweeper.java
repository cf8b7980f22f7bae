package repmesh.lab.cluster;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * Removes a cluster without trace: nodes, cuts, files and addresses.
 *
 * <p>SIGKILL runs no shutdown hook. So a shell waits on a pipe from the launcher, which closes
 * however the launcher ends, and then runs {@link #main}.
 */
final class Sweeper {
  private final Folder folder;
  private final boolean withFolder;

  /** Without {@code withFolder}, the folder stays, with whatever else the user has in it. */
  Sweeper(Folder folder, boolean withFolder) {
    this.folder = folder;
    this.withFolder = withFolder;
  }

  public static void main(String[] args) {
    var folder = new Folder(Path.of(args[0]));
    new Sweeper(folder, Boolean.parseBoolean(args[1])).sweep(new Processes(folder));
  }

  /** Starts the shell that sweeps if this JVM dies. Destroying the process calls that off. */
  Process standBy() {
    var command = new ArrayList<>(List.of("sh", "-c", "read -r line; exec \"$@\"", "sweeper"));
    List<String> arguments = List.of(folder.dir().toString(), Boolean.toString(withFolder));
    command.addAll(Tool.java(List.of(), Sweeper.class.getName(), arguments));
    try {
      return Tool.inOwnSession(command)
          .redirectOutput(Redirect.DISCARD)
          .redirectError(Redirect.DISCARD)
          .start();
    } catch (IOException e) {
      throw new ClusterException("run setsid, which a cluster needs (it is in util-linux)", e);
    }
  }

  void sweep(Processes processes) {
    Processes.kill(processes.all());
    if (Files.exists(folder.manifest())) {
      Manifest manifest = Manifest.read(folder);
      manifest.members().forEach(Member::loseBootMarker);
      if (manifest.isOnOneMachine()) {
        new Firewall(manifest.subnet()).healAll();
      }
    }
    folder.vacate();
    if (withFolder) {
      Folder.deleteTree(folder.dir());
    }
    try {
      Subnet.dropDanglingClaims();
    } catch (IOException e) {
      throw new ClusterException("free the cluster's addresses", e);
    }
  }
}
