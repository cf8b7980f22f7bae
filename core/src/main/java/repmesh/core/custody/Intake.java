package repmesh.core.custody;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import repmesh.core.host.Self;
import repmesh.core.host.Shelf;
import repmesh.core.log.Allowance;
import repmesh.core.log.Header;
import repmesh.core.log.News;
import repmesh.core.log.Page;
import repmesh.core.shelf.Vault;

/**
 * Bounds how fast one log can fill this disk. It goes by when pages arrive, since a liar can make
 * up any amount of history.
 */
final class Intake {
  /** Pages that were held up on their way can come all at once. */
  private static final int BURSTS = 4;

  private final Self self;
  private final Vault vault;
  private final double timesTheAllowance;
  private final Int2LongMap paidUntil = new Int2LongOpenHashMap();
  private final Int2LongMap jumpsPaidUntil = new Int2LongOpenHashMap();

  private Intake(Self self, Vault vault, double timesTheAllowance) {
    this.vault = vault;
    this.self = self;
    this.timesTheAllowance = timesTheAllowance;
  }

  /**
   * For pages as they are written. The margin is for their headers, so no honest author meets it.
   */
  static Intake ofNewPages(Self self, Vault vault) {
    return new Intake(self, vault, 1.25);
  }

  /** A repair must gain on an author that uses all its allowance. */
  static Intake ofRepairs(Self self, Vault vault) {
    return new Intake(self, vault, 4);
  }

  /** A page is paid for before it is opened, and only one in its valid encoding is stored. */
  boolean admits(Page page) {
    Header header = page.header();
    Allowance allowance = Allowance.toWrite(self.roster(), header.reporter());
    long now = (long) (self.uptimeMillis() * timesTheAllowance);
    long next = allowance.paidUntil(paidUntil.get(header.reporter()), now, itemsIn(page));
    if (header.reporter() != self.number() && next - now > allowance.burstMillis() * BURSTS) {
      return false;
    }
    if (header.reporter() != self.number() && vault.opensAVolume(header)) {
      // A jump costs the time that it would take to fill the file which it makes.
      long millis = (long) (Shelf.VOLUME_PAGES * allowance.pageMillis());
      long paid = Math.max(jumpsPaidUntil.get(header.reporter()), now) + millis;
      if (paid - now > millis * BURSTS) {
        return false;
      }
      jumpsPaidUntil.put(header.reporter(), paid);
    }
    paidUntil.put(header.reporter(), next);
    return page.isWellFormed();
  }

  /** What the page counts as against its author's allowance. */
  static int itemsIn(Page page) {
    int newsItems = Allowance.itemsIn(News.claimedItems(page.news()), page.news().length);
    return Math.max(page.header().entryCount(), newsItems);
  }
}
