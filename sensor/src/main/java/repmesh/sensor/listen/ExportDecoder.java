package repmesh.sensor.listen;

import java.nio.BufferUnderflowException;
import java.util.Objects;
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

  /** Every link has a few frames that are not IP. */
  private static final int LEAST_UNREAD_SAMPLES = 100;

  private static final int READ_PER_UNREAD_SAMPLE = 4;

  /** What is known of one observation domain. */
  private static final class Stream {
    final RouterFlows flows;
    final int number;
    boolean hasFlows;

    /** Rises with the samples that could not be read, and falls with those that could. */
    long unread;

    boolean knowsNext;
    int next;
    long missed;

    Stream(RouterFlows flows, int number) {
      this.number = number;
      this.flows = flows;
    }
  }

  private final int statedRate;
  private final Predicate<Prefix> isOwnHost;
  private final Consumer<String> caveats;
  private final Ipfix ipfix;
  private final ScopeTable<Stream> streams = new ScopeTable<>();

  /** By domain in any run, the stream that last had flows. */
  private final ScopeTable<Stream> lastWithFlows = new ScopeTable<>();

  /** The addresses at which two runs have taken turns in one domain. */
  private final ScopeTable<Boolean> relays = new ScopeTable<>();

  private final ScopeTable<Integer> devices = new ScopeTable<>();
  private final RepeatedDatagrams repeats = new RepeatedDatagrams();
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
    long hash = RepeatedDatagrams.hashOf(datagram);
    if (repeats.has(hash + datagram.port() + 1, datagram.atMillis())) {
      return;
    }
    Export export;
    try {
      export = parse(datagram);
    } catch (BufferUnderflowException | MalformedException e) {
      malformed++;
      String reason = e instanceof MalformedException ? e.getMessage() : "it is cut short";
      caveats.accept(datagram.exporter() + ": a datagram is dropped: " + reason);
      return;
    }
    // Every port needs its templates, so a copy from another port is parsed all the same.
    if (!export.records().isEmpty() && repeats.has(hash, datagram.atMillis())) {
      return;
    }
    Stream stream = streamOf(export.domain());
    countGap(stream, export);
    withoutTemplate += export.lacksTemplate() ? 1 : 0;
    records += export.records().size();
    countUnread(stream, export);
    int device = deviceOf(stream, export);
    for (RouterRecord record : export.records()) {
      if (mayBeOfAPrivateNetwork(record)) {
        caveats.accept(
            datagram.exporter()
                + ": flows within tunnels that have no public end in --home accuse nobody, since a private network may use anyone's addresses");
      } else {
        // With no interface named, two domains may have sampled the same packets.
        stream.flows.read(
            record, record.point() == 0 || record.point() == ~0 ? stream.number : device, out);
      }
    }
  }

  /** One interface may be split over domains, as a bundle is over line cards. */
  private int deviceOf(Stream stream, Export export) {
    if (!export.records().isEmpty()) {
      Scope domain = export.domain().inRun(0);
      if (stream.hasFlows && !stream.equals(lastWithFlows.get(domain))) {
        relays.put(export.device(), true);
      }
      stream.hasFlows = true;
      lastWithFlows.put(domain, stream);
    }
    if (relays.get(export.device()) != null) {
      return stream.number;
    }
    int device = Objects.requireNonNullElse(devices.get(export.device()), stream.number);
    devices.put(export.device(), device);
    return device;
  }

  private void countUnread(Stream stream, Export export) {
    long change = (long) READ_PER_UNREAD_SAMPLE * export.unreadSamples() - export.records().size();
    stream.unread = Math.max(0, stream.unread + change);
    if (stream.unread >= READ_PER_UNREAD_SAMPLE * LEAST_UNREAD_SAMPLES) {
      stream.unread = 0;
      caveats.accept(
          export.domain().exporter()
              + ": many samples are passed over, since they are later fragments, are cut short, or are not known to be IP; a flood of those is missed");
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
                  statedRate, seen, streamCount, caveat -> caveats.accept(name + caveat)),
              streamCount);
      streamCount++;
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
