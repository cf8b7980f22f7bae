package repmesh.sensor.detect;

import java.util.List;
import org.jspecify.annotations.Nullable;
import repmesh.core.log.entry.Entry;
import repmesh.sensor.read.Flow;
import repmesh.sensor.read.Sighting;

/**
 * The record that made a finding as sure as it is. It never leaves this machine.
 *
 * @param line its number in the log, or 0 if it came from a router
 * @param text for an alert, the start of that line
 */
public record Cause(Sighting sighting, long line, @Nullable String text) {
  /** Hears of each entry that is made, and of the last flows from its prefix, oldest first. */
  public interface Listener {
    void caused(Entry entry, Cause cause, List<Flow> lastFlows);

    /** The same for one that is too weak to be made, but may get its prefix limited. */
    void suspected(Entry entry, Cause cause, List<Flow> lastFlows);
  }
}
