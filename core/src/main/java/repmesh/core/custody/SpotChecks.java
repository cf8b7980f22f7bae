package repmesh.core.custody;

import java.util.List;
import repmesh.core.host.Every;
import repmesh.core.host.Self;
import repmesh.core.log.Header;
import repmesh.core.log.Page;
import repmesh.core.shelf.Vault;
import repmesh.core.wire.Message.Keep;

/** Asks this log's witnesses for old pages at random, since a receipt is only a claim. */
final class SpotChecks {
  /** A witness is not blamed for a page so new that it may still be repairing it. */
  private static final long SETTLED_MILLIS = 30_000;

  private final Self self;
  private final Vault vault;
  private final Fetcher fetcher;
  private final Holders holders;
  private final Every check = new Every(5_000);

  SpotChecks(Self self, Vault vault, Fetcher fetcher, Holders holders) {
    this.self = self;
    this.vault = vault;
    this.fetcher = fetcher;
    this.holders = holders;
  }

  void tick(Header last) {
    long oldest = check.isDue(self.uptimeMillis()) ? vault.ceiling(self.number(), 1) : 0;
    if (oldest == 0 || oldest > last.number()) {
      return;
    }
    Page page = vault.get(self.number(), self.random().nextLong(oldest, last.number() + 1));
    List<Holders.Line> lines = holders.lines();
    Holders.Line line = lines.get(self.random().nextInt(lines.size()));
    if (page == null
        || page.header().stampMillis() > self.nowMillis() - SETTLED_MILLIS
        || !self.isLinked(line.witness())
        || self.queueing().isOverloaded()) {
      return;
    }
    self.count("spot_checks");
    fetcher.pages(
        line.witness(),
        self.number(),
        page.header().number(),
        1,
        shown -> {
          if (shown.isEmpty()) {
            blame(line, page);
          }
        },
        () -> {
          // A stand-in for each slow witness would double the mesh's work, long after the load.
          if (!self.queueing().isOverloaded()) {
            blame(line, page);
          }
        });
  }

  private void blame(Holders.Line line, Page page) {
    self.count("spot_checks_failed");
    line.witnessLostAPage();
    self.send(line.witness(), new Keep(page));
  }
}
