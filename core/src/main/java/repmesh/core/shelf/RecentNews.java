package repmesh.core.shelf;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongFunction;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.host.Rations;
import repmesh.core.log.Bulletin;
import repmesh.core.log.Page;
import repmesh.core.log.SetBack;
import repmesh.core.roster.Directory;

/**
 * The news that this node can show: that of every log for the last seconds, in memory, and that of
 * the pages in its vault.
 */
public final class RecentNews {
  private static final int LEAST_RING_BYTES = 8 << 20;

  /** About 12 s at the usual rate of the largest mesh. */
  private static final int RING_BYTES_PER_SEAT = 8 << 10;

  private final NewsRing ring = new NewsRing(LEAST_RING_BYTES);
  private final Vault vault;
  private long bytesRead;
  private long bytesCharged;

  public RecentNews(Vault vault) {
    this.vault = vault;
  }

  public Vault vault() {
    return vault;
  }

  /** A profile that is scaled down gives each log as little room as it has in a large mesh. */
  public void resizeFor(Directory directory) {
    ring.resize(
        Math.max(
            LEAST_RING_BYTES / directory.profile().loadFactor(),
            RING_BYTES_PER_SEAT * directory.roster().seatCount()));
  }

  /** The next page that has been followed. */
  public void put(Bulletin page, long uptimeMillis) {
    ring.put(page.reporter(), page.number(), ByteWriter.encode(page::write), uptimeMillis);
  }

  /** Only grows: the pages read from here and from the vault, those passed over in a search too. */
  public long bytesRead() {
    return bytesRead + vault.bytesRead();
  }

  /** Does the work, and charges the payer for the pages that it reads and nobody else pays for. */
  public void chargeReads(Rations rations, int payer, Runnable work) {
    long unpaidBefore = bytesRead() - bytesCharged;
    work.run();
    long unpaid = bytesRead() - bytesCharged - unpaidBefore;
    if (unpaid > 0) {
      bytesCharged += unpaid;
      rations.charge(payer, unpaid / Rations.READ_BYTES_PER_BYTE);
    }
  }

  /** The last sealed page of a log that is here in any form. */
  public @Nullable Bulletin last(int reporter) {
    // Reading a damaged page removes it, which uncovers the one before.
    for (long number = highest(reporter);
        number != 0;
        number = Math.min(number - 1, highest(reporter))) {
      Bulletin followed = followed(reporter, number);
      Bulletin last = followed == null ? witnessed(reporter, number) : followed;
      if (last != null) {
        return last;
      }
    }
    return null;
  }

  /**
   * The pages in a row from {@code from}, less those stamped before {@code sinceMillis}, until they
   * pass {@code maxBytes} and reach a seal. Empty if the first of them is not here.
   *
   * <p>The vault comes second, and is not searched: a liar can leave large pages there at any
   * numbers and stamps, and those must neither hide what this node has followed nor cost the asker.
   */
  public List<Bulletin> run(int reporter, long from, long sinceMillis, int maxBytes) {
    var followed =
        new Source(
            ring.highest(reporter),
            n -> ring.ceiling(reporter, n),
            n -> followed(reporter, n),
            vault.setBackOf(reporter));
    List<Bulletin> run = followed.run(from, from, sinceMillis, maxBytes);
    return run.isEmpty() ? runInVault(reporter, from, from, from, sinceMillis, maxBytes) : run;
  }

  /** As {@link #run}, for a first page that is in the vault from {@code low} to {@code high}. */
  public List<Bulletin> runInVault(
      int reporter, long from, long low, long high, long sinceMillis, int maxBytes) {
    SetBack setBack = vault.setBackOf(reporter);
    long passedOver =
        low <= setBack.first() && high > setBack.kept() ? setBack.first() - setBack.kept() : 0;
    return new Source(
            high + passedOver,
            n -> vault.ceiling(reporter, n),
            n -> witnessed(reporter, n),
            setBack)
        .run(from, low, sinceMillis, maxBytes);
  }

  /** One log, in one place. */
  private record Source(
      long highest,
      LongUnaryOperator ceiling,
      LongFunction<@Nullable Bulletin> pages,
      SetBack setBack) {
    List<Bulletin> run(long from, long low, long sinceMillis, int maxBytes) {
      long number =
          Bisection.first(
              Math.max(1, Math.max(from, low)),
              highest,
              least -> {
                long held = ceiling.applyAsLong(least);
                return setBack.passesOver(held) ? ceiling.applyAsLong(setBack.first()) : held;
              },
              held -> {
                Bulletin bulletin = pages.apply(held);
                return bulletin != null && bulletin.header().stampMillis() >= sinceMillis;
              });
      Bulletin next = pages.apply(number);
      if (next == null
          || (number > setBack.ceiling(from)
              && next.header().previousStampMillis() >= sinceMillis)) {
        return List.of();
      }
      var run = new ArrayList<Bulletin>();
      for (int bytes = 0; next != null; next = pages.apply(setBack.ceiling(next.number() + 1))) {
        run.add(next);
        bytes += next.weight();
        if (next.isSealed() && bytes >= maxBytes) {
          break;
        }
      }
      return run;
    }
  }

  /** The stamp of a page, or 0 if it is not here. */
  public long stampMillis(int reporter, long number) {
    Bulletin followed = followed(reporter, number);
    Bulletin page = followed == null ? witnessed(reporter, number) : followed;
    return page == null ? 0 : page.header().stampMillis();
  }

  /** Whether any page of the log is here. */
  public boolean hasAny(int reporter) {
    return highest(reporter) > 0;
  }

  private long highest(int reporter) {
    return Math.max(ring.highest(reporter), vault.highest(reporter));
  }

  /** Null unless the page is still in memory. */
  public @Nullable Bulletin followed(int reporter, long number) {
    byte[] bytes = ring.get(reporter, number);
    bytesRead += bytes == null ? 0 : bytes.length;
    return bytes == null ? null : ByteReader.decode(bytes, Bulletin::read);
  }

  private @Nullable Bulletin witnessed(int reporter, long number) {
    Page page = vault.get(reporter, number);
    return page == null ? null : page.bulletin();
  }
}
