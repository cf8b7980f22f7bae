package repmesh.lab.sim.world;

/** Which core a world's machines run. */
public enum CoreVersion {
  SECOND,
  THIRD
}
