package repmesh.core.explain;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.log.Page;
import repmesh.core.log.entry.Prefix;

/**
 * Which statements are sought. Both ends of the time are included.
 *
 * @param quorumMillis a statement from this time on goes before any earlier one, since the quorum
 *     may need it
 */
record Criteria(
    Prefix prefix, boolean attack, long sinceMillis, long quorumMillis, long untilMillis) {
  /** Those of the stance and the moment of a statement that is known. */
  static Criteria like(Prefix prefix, Statement said) {
    long millis = said.stampMillis();
    return new Criteria(prefix, said.attack(), millis, millis, millis);
  }

  Criteria endingBy(long millis) {
    return new Criteria(prefix, attack, sinceMillis, quorumMillis, Math.min(untilMillis, millis));
  }

  boolean matches(Statement said) {
    return said.attack() == attack
        && said.stampMillis() >= sinceMillis
        && said.stampMillis() <= untilMillis;
  }

  /** A key is listed once, by the greatest of its statements. */
  Comparator<Statement> order() {
    return Comparator.<Statement, Boolean>comparing(said -> said.stampMillis() >= quorumMillis)
        .thenComparingInt(Statement::confidence)
        .thenComparingLong(Statement::stampMillis);
  }

  Optional<Statement> bestIn(Page page) {
    return bestOf(Statement.in(page, prefix));
  }

  Optional<Statement> bestOf(List<Statement> statements) {
    return statements.stream().filter(this::matches).max(order());
  }

  static Criteria read(ByteReader in) {
    return new Criteria(Prefix.read(in), in.flag(), in.number(), in.number(), in.number());
  }

  void write(ByteWriter out) {
    prefix.write(out);
    out.flag(attack);
    out.number(sinceMillis);
    out.number(quorumMillis);
    out.number(untilMillis);
  }
}
