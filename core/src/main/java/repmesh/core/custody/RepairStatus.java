package repmesh.core.custody;

import java.util.List;

/**
 * How far a node is with the logs that it keeps.
 *
 * @param repaired whether its disk holds every page of them that the mesh can still give it
 * @param logsLeft how many of them it has yet to check or to fetch
 * @param shortOfCopies those with pages that are on fewer than three disks within reach, or that
 *     too few vouch for and that it has stopped waiting for
 */
public record RepairStatus(boolean repaired, int logsLeft, List<Integer> shortOfCopies) {}
