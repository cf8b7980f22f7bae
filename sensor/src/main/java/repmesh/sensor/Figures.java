package repmesh.sensor;

/**
 * What a sensor has done so far.
 *
 * @param oldRecords those that were passed over, as older than a verdict lasts
 * @param secondLooks those of the verdicts that a watch brought out
 * @param dropped entries that the node refused, or did not acknowledge in their life
 * @param waiting entries that are not acknowledged yet
 */
public record Figures(
    long records,
    long badLines,
    long oldRecords,
    long verdicts,
    long secondLooks,
    long confirmations,
    long dropped,
    long waiting) {}
