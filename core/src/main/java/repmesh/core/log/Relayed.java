package repmesh.core.log;

import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;

/** The news of a page on its way to a follower, with its header whole or abridged. */
public sealed interface Relayed permits Bulletin, Sequel {
  int reporter();

  long number();

  /** An encoded News. */
  byte[] news();

  byte[] seal();

  /** About how many bytes this takes on the wire. */
  default int weight() {
    return news().length + 160;
  }

  static Relayed read(ByteReader in) {
    return in.flag() ? Sequel.read(in) : Bulletin.read(in);
  }

  static void write(Relayed page, ByteWriter out) {
    out.flag(page instanceof Sequel);
    switch (page) {
      case Sequel sequel -> sequel.write(out);
      case Bulletin bulletin -> bulletin.write(out);
    }
  }
}
