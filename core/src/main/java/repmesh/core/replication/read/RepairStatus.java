package repmesh.core.replication.read;

import java.util.List;

/**
 * How far a node is with the logs that it keeps.
 *
 * @param repaired whether its disk holds every page of them that the mesh can still give it
 * @param logsLeft how many of them it has yet to check or to fetch
 * @param shortOfCopies those of which it has lacked pages for a while, and its own if too few of
 *     its holders are in reach
 */
public record RepairStatus(boolean repaired, int logsLeft, List<Integer> shortOfCopies) {}
