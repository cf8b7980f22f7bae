package repmesh.sensor.listen;

import repmesh.core.log.entry.Prefix;
import repmesh.core.table.Salt;
import repmesh.core.table.Salted;

/**
 * Something that an exporter has numbered, such as a template. Each of its observation domains
 * numbers its own.
 *
 * @param run tells apart the processes that have sent from that address
 */
record Scope(Prefix exporter, long run, int version, long domain, long id) implements Salted {
  private static final long ALL = -1;

  static Scope ofDomain(Datagram datagram, int version, long domain) {
    return new Scope(datagram.exporter(), datagram.port(), version, domain, ALL);
  }

  Scope with(long otherId) {
    return new Scope(exporter, run, version, domain, otherId);
  }

  Scope wholeDomain() {
    return with(ALL);
  }

  Scope inAllDomains() {
    return new Scope(exporter, run, version, ALL, id);
  }

  Scope inDomain(long other) {
    return new Scope(exporter, run, version, other, id);
  }

  Scope inRun(long otherRun) {
    return new Scope(exporter, otherRun, version, domain, id);
  }

  @Override
  public long hash(Salt salt) {
    return salt.mix(salt.mix(salt.mix(exporter.hash(salt) + version, run), domain), id);
  }
}
