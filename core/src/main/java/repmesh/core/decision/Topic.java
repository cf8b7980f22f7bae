package repmesh.core.decision;

import repmesh.core.evidence.Stance;
import repmesh.core.log.Prefix;
import repmesh.core.table.Salt;
import repmesh.core.table.Salted;

/** One side of one prefix, under the seats of that digest. */
record Topic(Prefix prefix, Stance stance, long seats) implements Salted {
  @Override
  public long hash(Salt salt) {
    return salt.mix(prefix.hash(salt), seats << 1 | stance.ordinal());
  }
}
