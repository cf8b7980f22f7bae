package repmesh.core.log;

import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.roster.Reporter;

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

  /** Keeps small what one seal vouches for, and with it every answer and every proof of a fork. */
  default boolean needsItsSeal() {
    return number() % Bulletin.SEAL_SPACING == 0
        || news().length > Bulletin.MAX_UNSEALED_NEWS_BYTES
        || Reporter.isGuest(reporter());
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
