package repmesh.sensor.listen;

/**
 * What was sent to a sensor and could not be used. All but {@code missedFlows} count datagrams.
 *
 * @param unlisted from an address that is no exporter
 * @param overflowed dropped since the sensor was behind
 * @param malformed of no known protocol, or damaged
 * @param withoutTemplate with records whose template had not come
 * @param missedDatagrams lost on the way or in the kernel, by the sequence numbers of NetFlow v9
 *     and sFlow
 * @param missedFlows the same for NetFlow v5 and IPFIX, which number their records
 */
public record Losses(
    long unlisted,
    long overflowed,
    long malformed,
    long withoutTemplate,
    long missedDatagrams,
    long missedFlows) {
  public static final Losses NONE = new Losses(0, 0, 0, 0, 0, 0);

  public String describe() {
    return ("datagrams dropped: %d unlisted, %d for lack of time, %d malformed, %d with no template;"
            + " gaps in sequence numbers: %d datagrams, %d flows")
        .formatted(unlisted, overflowed, malformed, withoutTemplate, missedDatagrams, missedFlows);
  }
}
