package repmesh.core.custody;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.List;
import repmesh.core.host.Every;
import repmesh.core.host.Self;
import repmesh.core.log.Page;
import repmesh.core.roster.Reporter;
import repmesh.core.shelf.Vault;
import repmesh.core.wire.Message.AskInventory;

/**
 * How long the mesh has run, at the least. Each seat says when its own log began. A liar chooses
 * its first stamp, so a time is believed only if more seats name it, or an earlier one, than can be
 * liars.
 */
final class MeshAge {
  private final Self self;
  private final Vault vault;
  private final Int2LongMap firstStamps = new Int2LongOpenHashMap();
  private final Every ask = new Every(60_000);
  private final Every workOut = new Every(500);
  private long beganMillis = Long.MAX_VALUE;
  private long ownFirstPage;
  private long ownFirstStampMillis;

  MeshAge(Self self, Vault vault) {
    this.self = self;
    this.vault = vault;
  }

  /** The stamp of the first page that this node holds of its own log, or 0. */
  long ownFirstStampMillis() {
    long first = vault.ceiling(self.number(), 1);
    if (first != ownFirstPage) {
      Page page = vault.get(self.number(), first);
      ownFirstPage = first;
      ownFirstStampMillis = page == null ? 0 : page.header().stampMillis();
    }
    return ownFirstStampMillis;
  }

  void heard(int peer, long firstStampMillis) {
    if (firstStampMillis > 0 && !Reporter.isGuest(peer)) {
      firstStamps.put(peer, firstStampMillis);
    }
  }

  /** Asks the seats that have not said. That opens a link to each, so only when it is needed. */
  void askAround() {
    if (ask.isDue(self.uptimeMillis())) {
      self.roster().seats().stream()
          .mapToInt(Reporter::number)
          .filter(seat -> seat != self.number() && !firstStamps.containsKey(seat))
          .forEach(seat -> self.send(seat, new AskInventory(0, List.of())));
    }
  }

  /** 0 until enough seats have said. */
  long millis() {
    if (workOut.isDue(self.uptimeMillis())) {
      beganMillis =
          self.roster().seats().stream()
              .mapToLong(seat -> firstStamps.getOrDefault(seat.number(), Long.MAX_VALUE))
              .sorted()
              .skip(self.roster().liarsAtMost())
              .findFirst()
              .orElse(Long.MAX_VALUE);
    }
    return beganMillis < self.nowMillis() ? self.nowMillis() - beganMillis : 0;
  }
}
