package repmesh.sensor.listen;

import repmesh.core.log.entry.Prefix;
import repmesh.core.table.Salt;
import repmesh.core.table.Salted;

/**
 * Something that an exporter has numbered, such as a template. Each of its observation domains
 * numbers its own.
 */
record Scope(Prefix exporter, int version, long domain, long id) implements Salted {
  private static final long ALL = -1;

  static Scope ofDomain(Prefix exporter, int version, long domain) {
    return new Scope(exporter, version, domain, ALL);
  }

  Scope with(long otherId) {
    return new Scope(exporter, version, domain, otherId);
  }

  Scope inAllDomains() {
    return new Scope(exporter, version, ALL, id);
  }

  @Override
  public long hash(Salt salt) {
    return salt.mix(salt.mix(exporter.hash(salt) + version, domain), id);
  }
}
