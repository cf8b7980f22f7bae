package repmesh.lab.central;

import java.io.IOException;
import java.net.URI;
import java.util.List;

/** A server that runs in a {@link Sandbox} of its own, on a free port. */
abstract class Sandboxed implements Central {
  final Sandbox sandbox = new Sandbox();
  final URI address;

  interface Startup {
    void run() throws IOException, InterruptedException;
  }

  Sandboxed(String scheme) throws IOException {
    address = URI.create(scheme + "://" + Sandbox.HOST + ":" + Sandbox.freePort());
  }

  @Override
  public final URI address() {
    return address;
  }

  @Override
  public final List<Long> pids() {
    return sandbox.pids();
  }

  /** Leaves nothing running if the startup fails. */
  final Central startedBy(Startup startup) throws IOException, InterruptedException {
    try {
      startup.run();
      return this;
    } catch (IOException e) {
      close();
      throw e;
    }
  }
}
