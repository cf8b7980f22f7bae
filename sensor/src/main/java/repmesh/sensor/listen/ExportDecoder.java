package repmesh.sensor.listen;

import java.nio.BufferUnderflowException;
import java.util.function.Consumer;
import java.util.function.Predicate;
import repmesh.core.bytes.MalformedException;
import repmesh.core.log.entry.Prefix;
import repmesh.sensor.read.RouterFlows;
import repmesh.sensor.read.RouterRecord;
import repmesh.sensor.read.Sampling;
import repmesh.sensor.read.SeenFlows;
import repmesh.sensor.read.Sighting;

/** Datagrams of any protocol in, sightings out. No flow of a malformed datagram counts. */
public final class ExportDecoder {
  /** A longer step forward in sequence numbers is a restart, and no loss. */
  private static final int MAX_GAP = 1 << 24;

  /** And a longer step back is a restart, and no datagram that was overtaken. */
  private static final int MAX_REORDERING = 1 << 10;

  /** What is known of one observation domain. */
  private static final class Stream {
    final RouterFlows flows;
    boolean knowsNext;
    int next;
    long missed;

    Stream(RouterFlows flows) {
      this.flows = flows;
    }
  }

  private final int statedRate;
  private final Predicate<Prefix> isOwnHost;
  private final Consumer<String> caveats;
  private final Ipfix ipfix;
  private final ScopeTable<Stream> streams = new ScopeTable<>();
  private final SeenFlows seen = new SeenFlows();
  private int streamCount;
  private long records;
  private long malformed;
  private long withoutTemplate;
  private long missedDatagrams;
  private long missedFlows;

  /** For a sensor that knows no home. */
  ExportDecoder(int statedRate, Consumer<String> caveats) {
    this(statedRate, _ -> true, caveats);
  }

  /**
   * @param statedRate the rate of sampling of exporters that state none
   * @param isOwnHost whether an address is ours in every network, and not only in our own
   * @param caveats hears what limits the use of an exporter's records, perhaps many times
   */
  public ExportDecoder(int statedRate, Predicate<Prefix> isOwnHost, Consumer<String> caveats) {
    this.statedRate = statedRate;
    this.isOwnHost = isOwnHost;
    this.caveats = caveats;
    ipfix = new Ipfix(statedRate != Sampling.UNSTATED, caveats);
  }

  public void decode(Datagram datagram, Consumer<Sighting> out) {
    Export export;
    try {
      export = parse(datagram);
    } catch (BufferUnderflowException | MalformedException e) {
      malformed++;
      String reason = e instanceof MalformedException ? e.getMessage() : "it is cut short";
      caveats.accept(datagram.exporter() + ": a datagram is dropped: " + reason);
      return;
    }
    Stream stream = streamOf(export.domain());
    countGap(stream, export);
    withoutTemplate += export.lacksTemplate() ? 1 : 0;
    records += export.records().size();
    for (RouterRecord record : export.records()) {
      if (mayBeOfAPrivateNetwork(record)) {
        caveats.accept(
            datagram.exporter()
                + ": flows within tunnels that have no public end in --home accuse nobody, since a private network may use anyone's addresses");
      } else {
        stream.flows.read(record, out);
      }
    }
  }

  private boolean mayBeOfAPrivateNetwork(RouterRecord record) {
    return record.isTunnelled()
        && !isOwnHost.test(record.source())
        && !isOwnHost.test(record.destination());
  }

  long records() {
    return records;
  }

  Losses losses(long unlisted, long overflowed) {
    return new Losses(
        unlisted, overflowed, malformed, withoutTemplate, missedDatagrams, missedFlows);
  }

  private Export parse(Datagram datagram) {
    int version = Octets.u16(datagram.bytes());
    return switch (version) {
      case 0 -> Sflow.parse(datagram);
      case Netflow5.VERSION -> Netflow5.parse(datagram);
      case Ipfix.NETFLOW_9, Ipfix.VERSION -> ipfix.parse(datagram, version);
      default -> throw new MalformedException("it is not NetFlow v5 or v9, IPFIX or sFlow v5");
    };
  }

  private Stream streamOf(Scope domain) {
    Stream stream = streams.get(domain);
    if (stream == null) {
      String name = domain.exporter() + ": ";
      stream =
          new Stream(
              new RouterFlows(
                  statedRate, seen, streamCount++, caveat -> caveats.accept(name + caveat)));
      streams.put(domain, stream);
    }
    return stream;
  }

  private void countGap(Stream stream, Export export) {
    int gap = stream.knowsNext ? export.sequence() - stream.next : 0;
    boolean isLate =
        gap < 0 && gap > -MAX_REORDERING && stream.missed >= export.step() && export.sequence() > 1;
    long change = isLate ? -export.step() : gap > 0 && gap < MAX_GAP ? gap : 0;
    stream.missed += change;
    missedFlows += export.countsFlows() ? change : 0;
    missedDatagrams += export.countsFlows() ? 0 : change;
    if (!isLate) {
      stream.next = export.sequence() + export.step();
      stream.knowsNext = !(export.countsFlows() && export.lacksTemplate());
    }
  }
}
