package repmesh.lab.cluster;

import java.nio.file.Path;

/** A copy of a node's data folder, as it was at one instant. */
public record OldDisk(String name, Path copy) {}
