package repmesh.lab.sim.world;

import java.util.ArrayDeque;
import java.util.Queue;
import repmesh.core.host.Worker;

/** Runs each task as late as it may, so a core that forgets {@link #finish} reads old evidence. */
final class DeferredWorker implements Worker {
  private final SimulatedCpu cpu;
  private final Queue<Runnable> tasks = new ArrayDeque<>();

  DeferredWorker(SimulatedCpu cpu) {
    this.cpu = cpu;
  }

  @Override
  public void submit(Runnable task) {
    tasks.add(task);
  }

  @Override
  public void finish() {
    while (!tasks.isEmpty()) {
      cpu.charge(SimulatedCpu.TASK_NANOS);
      tasks.remove().run();
    }
  }
}
