package repmesh.lab.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * A network namespace made for one program, whose firewall and routes it may change as it likes. It
 * has only loopback, needs no root, and ends with its last process.
 */
public final class Namespace {
  private static final String MAKER = "repmesh.namespace.maker";
  private static final List<String> ENTER =
      List.of("unshare", "-rn", "sh", "-c", "ip link set lo up && exec \"$@\"", "-");

  private Namespace() {}

  /** Whether one can be made, with nftables in it. */
  public static boolean isAvailable() {
    return Tool.run(inNew(List.of("nft", "add table inet trial")), "").succeeded();
  }

  /** Runs a main class of this class path in a new one. */
  public static ProcessBuilder java(List<String> flags, Class<?> main, List<String> arguments) {
    var all = new ArrayList<>(flags);
    all.add("--enable-native-access=ALL-UNNAMED");
    all.add("-D" + MAKER + "=" + current());
    return new ProcessBuilder(inNew(Tool.java(all, main.getName(), arguments)));
  }

  /** Whether this JVM was started by {@link #java}. */
  public static boolean isInside() {
    return !System.getProperty(MAKER, current()).equals(current());
  }

  /** Runs a line of shell, and returns its output. Refuses to on the machine's own network. */
  public static String shell(String line) {
    if (!isInside()) {
      throw new IllegalStateException("not in a namespace of its own: " + line);
    }
    Tool.Result result = Tool.run(List.of("sh", "-ec", line), "");
    if (!result.succeeded()) {
      throw new ClusterException("`" + line + "` failed: " + result.output());
    }
    return result.output();
  }

  private static List<String> inNew(List<String> command) {
    var all = new ArrayList<>(ENTER);
    all.addAll(command);
    return all;
  }

  private static String current() {
    try {
      return Files.readSymbolicLink(Path.of("/proc/self/ns/net")).toString();
    } catch (IOException e) {
      throw new ClusterException("tell which network namespace this is", e);
    }
  }
}
