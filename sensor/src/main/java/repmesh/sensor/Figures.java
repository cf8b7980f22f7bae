package repmesh.sensor;

import repmesh.sensor.listen.Losses;

/**
 * What a sensor has done so far.
 *
 * @param oldRecords those that were passed over, as older than a verdict lasts
 * @param secondLooks those of the verdicts that a watch brought out
 * @param dropped entries that the node refused, or did not acknowledge in their life
 * @param waiting entries that are not acknowledged yet
 * @param losses what routers sent in vain
 */
public record Figures(
    long records,
    long badLines,
    long oldRecords,
    long verdicts,
    long secondLooks,
    long confirmations,
    long dropped,
    long waiting,
    Losses losses) {}
