package repmesh.core.membership;

import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;

/**
 * How far a node's proof or seal has come. Both merge by maximum.
 *
 * @param closingMillis the turn of its closing, or 0 if it has none
 */
record Stage(Term term, long closingMillis) {
  static final Stage NONE = new Stage(Term.NONE, 0);

  boolean isAfter(Stage other) {
    return term.equals(other.term) ? closingMillis > other.closingMillis : term.isAfter(other.term);
  }

  static Stage read(ByteReader in) {
    return new Stage(Term.read(in), in.number());
  }

  void write(ByteWriter out) {
    term.write(out);
    out.number(closingMillis);
  }
}
