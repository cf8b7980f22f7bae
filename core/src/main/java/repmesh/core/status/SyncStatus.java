package repmesh.core.status;

/**
 * How current a node is, beyond its {@link Condition}.
 *
 * @param partial whether it lacks evidence, so that its tallies may be too low
 * @param lagMillis how long ago it last held all that there was to decide, or else started
 * @param reportedDelayMillis how late heartbeats reach it, as it tells the mesh, or 0 if it keeps
 *     up
 * @param congestedGapMillis the gap that the seats' reports have set, or 0
 */
public record SyncStatus(
    boolean partial, long lagMillis, long reportedDelayMillis, long congestedGapMillis) {}
