package repmesh.core.status;

/**
 * How current a node is, beyond its {@link Condition}.
 *
 * @param partial whether it lacks evidence, so that its tallies may be too low
 * @param lagMillis how long ago it last held all that there was to decide, or else started
 */
public record SyncStatus(boolean partial, long lagMillis) {}
