package repmesh.lab.cluster;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;

/** Holds all threads of a process, and so those that they start, to one core until closed. */
public final class CpuPin implements AutoCloseable {
  private static final String ALLOWED = "Cpus_allowed_list:";

  /** Of the fields of {@code stat} that follow the process's name. */
  private static final int LAST_CORE_FIELD = 36;

  private final long pid;
  private final String allowed;

  public CpuPin(long pid, int core) throws IOException {
    this.pid = pid;
    String status = Files.readString(Path.of("/proc/" + pid + "/status"));
    allowed =
        status.substring(status.indexOf(ALLOWED) + ALLOWED.length()).strip().split("\\s", 2)[0];
    if (!allow(Integer.toString(core))) {
      throw new IOException("cannot pin the node to core " + core + "; is there such a core?");
    }
  }

  /** To the core on which it last ran, so that several such processes are spread. */
  public static CpuPin whereItRuns(long pid) throws IOException {
    String stat = Files.readString(Path.of("/proc/" + pid + "/stat"));
    String[] fields = stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1);
    return new CpuPin(pid, Integer.parseInt(fields[LAST_CORE_FIELD]));
  }

  /** The process may have ended. */
  @Override
  public void close() throws IOException {
    var _ = allow(allowed);
  }

  /** It fails too if a thread ends meanwhile, so it has a few tries. */
  private boolean allow(String cores) throws IOException {
    for (int left = 3; left > 0; left--) {
      Process taskset =
          new ProcessBuilder("taskset", "-apc", cores, Long.toString(pid))
              .redirectOutput(Redirect.DISCARD)
              .redirectError(Redirect.DISCARD)
              .start();
      if (taskset.onExit().join().exitValue() == 0) {
        return true;
      }
    }
    return false;
  }
}
