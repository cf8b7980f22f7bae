package repmesh.sensor.listen;

import java.util.List;
import repmesh.sensor.read.RouterRecord;

/**
 * What one datagram says.
 *
 * @param step by how much the next one's {@code sequence} should be higher, unless it lacks a
 *     template
 * @param countsFlows whether sequence numbers count records, or else datagrams
 */
record Export(
    Scope domain,
    int sequence,
    int step,
    boolean countsFlows,
    boolean lacksTemplate,
    List<RouterRecord> records) {}
