package repmesh.node;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Has the JVM's optimising compiler yield to the node's other threads. It takes ten seconds of CPU
 * after a start and repays them over minutes, and after an outage all nodes of a machine want them
 * at once. The JVM's own flag would also hold up the quick compiler, which repays at once.
 */
public final class CompilerPriority {
  /** Linux keeps the first 15 characters. */
  private static final String THREAD = "C2 CompilerThre";

  /** A tenth of another thread's share. With less, a pause would wait too long for it to stop. */
  private static final int NICENESS = 10;

  private static final int PRIO_PROCESS = 0;

  private CompilerPriority() {}

  /** For a process that is one node and nothing else. Where it cannot be done, nothing is. */
  public static void lower() {
    try (DirectoryStream<Path> threads = Files.newDirectoryStream(Path.of("/proc/self/task"))) {
      for (Path thread : threads) {
        if (isCompiler(thread)) {
          setNiceness(Integer.parseInt(thread.getFileName().toString()));
        }
      }
    } catch (IOException _) {
      // This is not Linux.
    }
  }

  private static boolean isCompiler(Path thread) {
    try {
      return Files.readString(thread.resolve("comm")).startsWith(THREAD);
    } catch (IOException _) {
      return false;
    }
  }

  @SuppressWarnings("restricted")
  private static void setNiceness(int thread) {
    Linker linker = Linker.nativeLinker();
    var shape = FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT);
    var call = linker.downcallHandle(linker.defaultLookup().findOrThrow("setpriority"), shape);
    try {
      var _ = (int) call.invokeExact(PRIO_PROCESS, thread, NICENESS);
    } catch (Throwable e) {
      throw new IllegalStateException("a C function throws nothing", e);
    }
  }
}
