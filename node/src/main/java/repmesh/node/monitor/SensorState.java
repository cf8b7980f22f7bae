package repmesh.node.monitor;

import org.jspecify.annotations.Nullable;
import repmesh.core.status.HostHealth;

/** How a sensor is doing, or the worst of a node's. */
public enum SensorState {
  ALIVE,
  /** It calls, but its log or its routers have given it nothing for 10 minutes. */
  IDLE,
  /** It has missed six calls in a row. */
  SILENT,
  /** None has ever called. */
  NONE;

  private static final long SILENT_SECONDS = 30;
  private static final long IDLE_SECONDS = 600;

  public static SensorState of(HostHealth.@Nullable SensorAges ages) {
    if (ages == null) {
      return NONE;
    }
    if (ages.silentSeconds() > SILENT_SECONDS) {
      return SILENT;
    }
    return ages.idleSeconds() > IDLE_SECONDS ? IDLE : ALIVE;
  }
}
