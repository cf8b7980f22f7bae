package repmesh.core.custody;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import repmesh.core.host.Self;
import repmesh.core.log.Allowance;
import repmesh.core.log.Header;

/**
 * Bounds how fast one log can fill this disk. It goes by when pages arrive, since a liar can make
 * up any amount of history, and is several times the allowance, so no honest author meets it.
 */
final class Intake {
  private static final int TIMES_THE_ALLOWANCE = 4;

  private final Self self;
  private final Int2LongMap paidUntil = new Int2LongOpenHashMap();

  Intake(Self self) {
    this.self = self;
  }

  boolean admits(Header header) {
    Allowance allowance = Allowance.toWrite(self.roster(), header.reporter());
    long now = self.uptimeMillis() * TIMES_THE_ALLOWANCE;
    long next = allowance.paidUntil(paidUntil.get(header.reporter()), now, header.entryCount());
    if (header.reporter() != self.number()
        && next - now > allowance.burstMillis() * TIMES_THE_ALLOWANCE) {
      return false;
    }
    paidUntil.put(header.reporter(), next);
    return true;
  }
}
