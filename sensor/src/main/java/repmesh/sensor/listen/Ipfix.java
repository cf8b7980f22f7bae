package repmesh.sensor.listen;

import static repmesh.sensor.listen.Octets.u16;
import static repmesh.sensor.listen.Octets.u32;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Objects;
import java.util.function.Consumer;
import repmesh.sensor.read.FirewallEvents;
import repmesh.sensor.read.RouterRecord;

/** IPFIX (RFC 7011) and its forerunner NetFlow v9 (RFC 3954), whose records follow templates. */
final class Ipfix {
  static final int NETFLOW_9 = 9;
  static final int VERSION = 10;

  private static final int FIRST_DATA_SET = 256;
  private static final int ID_AND_LENGTH_BYTES = 4;

  private final ScopeTable<Template> templates = new ScopeTable<>();
  private final ExporterRuns runs;

  /** The layout that each template had before its present one. */
  private final ScopeTable<Template> formerTemplates = new ScopeTable<>();

  private final ScopeTable<Boolean> contested = new ScopeTable<>();

  private final ScopeTable<Long> boots = new ScopeTable<>();
  private final SamplingRates rates;
  private final DataRecord record = new DataRecord();
  private final Consumer<String> caveats;

  /** The operator has given a rate for the flows that have none. */
  private final boolean isRateGiven;

  Ipfix(boolean isRateGiven, Consumer<String> caveats) {
    this.isRateGiven = isRateGiven;
    this.caveats = caveats;
    runs = new ExporterRuns(caveats);
    rates = new SamplingRates(caveats);
  }

  /** Reads on after the version. */
  Export parse(Datagram datagram, int version) {
    boolean isIpfix = version == VERSION;
    int lengthOrCount = u16(datagram.bytes());
    ByteBuffer in =
        isIpfix
            ? Octets.take(datagram.bytes(), lengthOrCount - ID_AND_LENGTH_BYTES)
            : datagram.bytes();
    Integer uptimeMillis = isIpfix ? null : Integer.valueOf(in.getInt());
    long exportMillis = datagram.exportMillis(u32(in));
    int sequence = in.getInt();
    Scope sender = Scope.ofDomain(datagram, version, u32(in));
    var header = new ExporterRuns.Header(sender, sequence, uptimeMillis, datagram.atMillis());
    Scope domain = runs.find(header, beginsWithTemplates(in));
    rates.begin(runs.isShared(header));
    long bootMillis = Objects.requireNonNullElse(boots.get(domain), 0L);
    var flows = new ArrayList<RouterRecord>();
    int records = 0;
    int unreadSamples = 0;
    boolean lacksTemplate = false;
    while (hasMoreThanPadding(in)) {
      int id = u16(in);
      ByteBuffer set = Octets.take(in, u16(in) - ID_AND_LENGTH_BYTES);
      if (id < FIRST_DATA_SET) {
        readTemplates(set, id, domain);
        continue;
      }
      Template template =
          contested.get(domain.with(id)) == null ? templates.get(domain.with(id)) : null;
      lacksTemplate |= template == null;
      for (; template != null && template.readNext(set, record); records++) {
        if (template.isOptions()) {
          rates.learn(domain, record);
          if (record.has(Element.BOOT_MILLIS)) {
            bootMillis = record.get(Element.BOOT_MILLIS);
            boots.put(domain, bootMillis);
          }
        } else if (record.isPacketSample()) {
          PacketHeader packet = record.packet();
          unreadSamples += packet == null ? 1 : 0;
          if (packet != null) {
            flows.add(
                packet.sampledAt(
                    datagram.atMillis(), rates.of(domain, id, record), record.point()));
          }
        } else if (record.hasAddresses() && record.hasService()) {
          long endMillis =
              datagram.endMillis(record.ageMillis(exportMillis, uptimeMillis, bootMillis));
          RouterRecord flow =
              FirewallEvents.apply(
                  record.toFlow(endMillis, rates.of(domain, id, record)),
                  record.get(Element.FIREWALL_EVENT),
                  record.get(Element.FIREWALL_REASON));
          if (flow == null) {
            continue;
          }
          flows.add(flow);
          if (record.get(Element.REVERSE_PACKETS) > 0) {
            flows.add(record.reverseOf(flow));
          }
        } else if (!template.hasNext(set)) {
          caveats.accept(
              "%s: the records of template %d are passed over, for lack of %s"
                  .formatted(
                      domain.exporter(),
                      id,
                      record.hasAddresses() ? "the protocol or a port" : "an IP address"));
        }
      }
    }
    int step = isIpfix ? records : 1;
    if (!runs.expect(sequence + step, !flows.isEmpty())) {
      flows.clear();
      lacksTemplate = true;
    }
    if (!flows.isEmpty()) {
      rates.sawFlows(domain);
    }
    if (rates.hasBorrowedInDoubt() && !isRateGiven) {
      caveats.accept(
          domain.exporter()
              + ": flows whose rate is stated only in another domain are dropped, since that may be another router's; give --sampling N, or if it is a relay, have it keep the routers' addresses");
      flows.clear();
    }
    return new Export(
        domain,
        domain.inAllDomains().inRun(0),
        sequence,
        step,
        isIpfix,
        lacksTemplate,
        flows,
        unreadSamples);
  }

  private void readTemplates(ByteBuffer set, int setId, Scope domain) {
    boolean isIpfix = domain.version() == VERSION;
    int templateSet = isIpfix ? 2 : 0;
    boolean isOptions = setId == templateSet + 1;
    while ((setId == templateSet || isOptions) && hasMoreThanPadding(set)) {
      Scope scope = domain.with(u16(set));
      int firstCount = u16(set);
      // If the new one is damaged, the old one must not be applied to its records.
      Template old = templates.get(scope);
      templates.remove(scope);
      contested.remove(scope);
      if (firstCount > 0 || (isOptions && !isIpfix)) {
        templates.put(scope, new Template(set, firstCount, isIpfix, isOptions));
      }
      if (old != null && !old.hasLayoutOf(templates.get(scope))) {
        rates.forgetTemplate(scope);
        noteChange(scope, old);
      }
    }
  }

  /**
   * A template that changes back may be of two routers with nothing to tell them apart. Read by the
   * other's layout, a record would accuse at random. So it waits until it is stated again.
   */
  private void noteChange(Scope scope, Template old) {
    Template present = templates.get(scope);
    if (present != null && present.hasLayoutOf(formerTemplates.get(scope))) {
      contested.put(scope, true);
      caveats.accept(
          "%s: template %d changes back and forth, so its records are dropped; if it is a relay, have it keep the routers' addresses"
              .formatted(scope.exporter(), scope.id()));
    }
    formerTemplates.put(scope, old);
  }

  private static boolean beginsWithTemplates(ByteBuffer in) {
    return hasMoreThanPadding(in) && in.getChar(in.position()) < FIRST_DATA_SET;
  }

  private static boolean hasMoreThanPadding(ByteBuffer in) {
    return in.remaining() >= ID_AND_LENGTH_BYTES && in.getInt(in.position()) != 0;
  }
}
