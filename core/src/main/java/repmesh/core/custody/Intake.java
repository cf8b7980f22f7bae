package repmesh.core.custody;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import repmesh.core.host.Self;
import repmesh.core.log.Allowance;
import repmesh.core.log.Header;
import repmesh.core.log.Page;

/**
 * Bounds how fast one log can fill this disk. It goes by when pages arrive, since a liar can make
 * up any amount of history, and is several times the allowance, so no honest author meets it.
 */
final class Intake {
  private static final int TIMES_THE_ALLOWANCE = 4;

  /** A page with few entries can still be large, since its author may fill it with anything. */
  private static final int BYTES_PER_ITEM = 64;

  private final Self self;
  private final Int2LongMap paidUntil = new Int2LongOpenHashMap();

  Intake(Self self) {
    this.self = self;
  }

  boolean admits(Page page) {
    Header header = page.header();
    int items = Math.max(header.entryCount(), page.weight() / BYTES_PER_ITEM);
    Allowance allowance = Allowance.toWrite(self.roster(), header.reporter());
    long now = self.uptimeMillis() * TIMES_THE_ALLOWANCE;
    long next = allowance.paidUntil(paidUntil.get(header.reporter()), now, items);
    if (header.reporter() != self.number()
        && next - now > allowance.burstMillis() * TIMES_THE_ALLOWANCE) {
      return false;
    }
    paidUntil.put(header.reporter(), next);
    return true;
  }
}
