package repmesh.lab.cluster;

/** Tidying that also has to happen on Ctrl-C or SIGTERM. */
final class AtExit {
  private final Thread hook;

  AtExit(Runnable tidy) {
    hook =
        new Thread(() -> {
          try {
            tidy.run();
          } catch (ClusterException e) {
            System.err.println("repmesh: " + e.getMessage());
          }
        });
    Runtime.getRuntime().addShutdownHook(hook);
  }

  void cancel() {
    try {
      Runtime.getRuntime().removeShutdownHook(hook);
    } catch (IllegalStateException _) {
      // The JVM is exiting, so the hook has started already.
    }
  }
}
