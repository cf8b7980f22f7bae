package repmesh.node.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import repmesh.core.table.Salt;
import repmesh.core.table.Salted;

/** What a record holds: a page of a reporter's log, or a named value. */
record RecordLabel(int reporter, long number, String name)
    implements Comparable<RecordLabel>, Salted {
  private static final int NO_REPORTER = -1;
  private static final byte[] NO_NAME = {};

  static RecordLabel page(int reporter, long number) {
    return new RecordLabel(reporter, number, "");
  }

  static RecordLabel value(String name) {
    return new RecordLabel(NO_REPORTER, 0, name);
  }

  boolean isPage() {
    return reporter != NO_REPORTER;
  }

  byte[] nameBytes() {
    return isPage() ? NO_NAME : name.getBytes(UTF_8);
  }

  @Override
  public long hash(Salt salt) {
    return salt.mix(number, reporter) + name.hashCode();
  }

  @Override
  public int compareTo(RecordLabel other) {
    if (reporter != other.reporter) {
      return Integer.compare(reporter, other.reporter);
    }
    return number != other.number ? Long.compare(number, other.number) : name.compareTo(other.name);
  }
}
