package repmesh.sensor.listen;

import java.util.List;
import repmesh.sensor.read.RouterRecord;

/**
 * What one datagram says.
 *
 * @param device the router that the domain is a part of, as far as its datagrams show
 * @param unreadSamples the sampled packets whose headers showed no IP and ports
 * @param step by how much the next one's {@code sequence} should be higher, unless it lacks a
 *     template
 * @param countsFlows whether sequence numbers count records, or else datagrams
 */
record Export(
    Scope domain,
    Scope device,
    int sequence,
    int step,
    boolean countsFlows,
    boolean lacksTemplate,
    List<RouterRecord> records,
    int unreadSamples) {}
