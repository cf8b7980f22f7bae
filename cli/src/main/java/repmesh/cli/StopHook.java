package repmesh.cli;

/** Makes SIGTERM end a node with 0. It loads nothing else, so that it can come first. */
final class StopHook extends Thread {
  private static final StopHook HOOK = new StopHook();
  private static boolean isInstalled;
  private static volatile Runnable closing = () -> {};

  private StopHook() {
    super("stop");
  }

  static void install() {
    if (!isInstalled) {
      isInstalled = true;
      Runtime.getRuntime().addShutdownHook(HOOK);
    }
  }

  static void closeWith(Runnable work) {
    closing = work;
  }

  /** A failure must not exit 0, and a failed core's half-made change must not be saved. */
  static void remove() {
    try {
      Runtime.getRuntime().removeShutdownHook(HOOK);
      isInstalled = false;
    } catch (IllegalStateException _) {
      // The signal came first.
    }
  }

  /** Without the halt, the JVM would report a clean stop as death by a signal. */
  @Override
  public void run() {
    closing.run();
    Runtime.getRuntime().halt(0);
  }
}
