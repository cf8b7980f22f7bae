package repmesh.sensor.listen;

import static repmesh.sensor.listen.Octets.skip;
import static repmesh.sensor.listen.Octets.u16;
import static repmesh.sensor.listen.Octets.u32;
import static repmesh.sensor.listen.Octets.u8;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import repmesh.core.log.entry.Prefix;
import repmesh.sensor.read.RouterRecord;
import repmesh.sensor.read.RouterRecord.Wrapping;

/** NetFlow version 5, whose records have one layout. */
final class Netflow5 {
  static final int VERSION = 5;

  /** The bits above are the mode of sampling, which many routers leave unset. */
  private static final int RATE_BITS = 0x3fff;

  private Netflow5() {}

  /** Reads on after the version. */
  static Export parse(Datagram datagram) {
    ByteBuffer in = datagram.bytes();
    int count = u16(in);
    int uptimeMillis = in.getInt();
    skip(in, 8); // The router's clock.
    int sequence = in.getInt();
    int engine = u16(in);
    int rate = u16(in) & RATE_BITS;
    var records = new ArrayList<RouterRecord>();
    for (int i = 0; i < count; i++) {
      records.add(record(datagram, uptimeMillis, rate));
    }
    Scope domain = Scope.ofDomain(datagram, VERSION, engine).inRun(0);
    return new Export(domain, domain.inAllDomains(), sequence, count, true, false, records, 0);
  }

  private static RouterRecord record(Datagram datagram, int uptimeMillis, int rate) {
    ByteBuffer in = datagram.bytes();
    Prefix source = Octets.v4(in);
    Prefix destination = Octets.v4(in);
    skip(in, 4); // The next hop.
    int point = u16(in);
    skip(in, 2); // The way out.
    long packets = u32(in);
    long bytes = u32(in);
    int firstMillis = in.getInt();
    int lastMillis = in.getInt();
    int sourcePort = u16(in);
    int port = u16(in);
    skip(in, 1);
    int flags = u8(in);
    int protocol = u8(in);
    skip(in, 9); // The type of service, autonomous systems and masks.
    boolean isTimed = firstMillis != 0 || lastMillis != 0;
    // Uptime wraps around, and differences of ints do not mind.
    int ageMillis = isTimed ? uptimeMillis - lastMillis : 0;
    int durationMillis = lastMillis - firstMillis;
    return new RouterRecord(
        datagram.endMillis(ageMillis),
        lastMillis,
        isTimed ? durationMillis : RouterRecord.UNKNOWN_DURATION,
        protocol,
        source,
        sourcePort,
        destination,
        port,
        flags,
        packets,
        bytes,
        rate,
        point,
        true,
        Wrapping.NONE);
  }
}
