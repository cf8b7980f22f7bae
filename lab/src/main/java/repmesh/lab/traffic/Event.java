package repmesh.lab.traffic;

import repmesh.core.log.entry.Entry;

/**
 * An entry that a sensor is due to post.
 *
 * @param atMillis counted from the start of the trace
 */
public record Event(long atMillis, int sensor, Entry entry, Label label) {}
