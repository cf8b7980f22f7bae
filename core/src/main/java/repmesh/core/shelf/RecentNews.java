package repmesh.core.shelf;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongFunction;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.host.Disk;
import repmesh.core.host.Rations;
import repmesh.core.host.Shelf;
import repmesh.core.log.Bulletin;
import repmesh.core.log.Page;
import repmesh.core.roster.Reporter;

/**
 * The news of every log for the last minutes. It is written without a sync, so after a power loss
 * the vault stands in for what was lost.
 */
public final class RecentNews {
  private final Shelf shelf;
  private final Vault vault;
  private long bytesRead;
  private long bytesCharged;

  public RecentNews(Disk disk, Vault vault) {
    this.shelf = disk.recent();
    this.vault = vault;
  }

  public Vault vault() {
    return vault;
  }

  public void put(Bulletin bulletin) {
    shelf.put(
        bulletin.header().reporter(),
        bulletin.header().number(),
        ByteWriter.encode(bulletin::write));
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

  public boolean has(int reporter, long number) {
    return shelf.ceiling(reporter, number) == number;
  }

  /** The stamp of the {@link #last} page, or 0 if there is none. */
  public long lastStampMillis(Reporter reporter) {
    Bulletin last = last(reporter.number());
    return last == null ? 0 : last.header().stampMillis();
  }

  /** The last sealed page of a log that is on this disk in any form. */
  public @Nullable Bulletin last(int reporter) {
    // Reading a damaged page removes it, which uncovers the one before.
    for (long number = highest(reporter);
        number != 0;
        number = Math.min(number - 1, highest(reporter))) {
      Bulletin last = get(reporter, number);
      if (last != null) {
        return last.isSealed() ? last : lastSealedBefore(last);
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
    return run(reporter, from, sinceMillis, maxBytes, from);
  }

  /** As {@link #run}, but it searches the vault too. That is dear, and no peer may prompt it. */
  public List<Bulletin> runToReplay(int reporter, long from, long sinceMillis, int maxBytes) {
    return run(reporter, from, sinceMillis, maxBytes, vault.highest(reporter));
  }

  private List<Bulletin> run(
      int reporter, long from, long sinceMillis, int maxBytes, long searchVaultUpTo) {
    var followed =
        new Source(
            shelf.highest(reporter), n -> shelf.ceiling(reporter, n), n -> followed(reporter, n));
    List<Bulletin> run = followed.run(from, sinceMillis, maxBytes);
    if (!run.isEmpty()) {
      return run;
    }
    var witnessed =
        new Source(searchVaultUpTo, n -> vault.ceiling(reporter, n), n -> witnessed(reporter, n));
    return witnessed.run(from, sinceMillis, maxBytes);
  }

  /** One log, on one shelf. */
  private record Source(
      long highest, LongUnaryOperator ceiling, LongFunction<@Nullable Bulletin> pages) {
    List<Bulletin> run(long from, long sinceMillis, int maxBytes) {
      long number =
          Bisection.first(
              Math.max(1, from),
              highest,
              ceiling,
              held -> {
                Bulletin bulletin = pages.apply(held);
                return bulletin != null && bulletin.header().stampMillis() >= sinceMillis;
              });
      Bulletin next = pages.apply(number);
      if (next == null || (number > from && next.header().previousStampMillis() >= sinceMillis)) {
        return List.of();
      }
      var run = new ArrayList<Bulletin>();
      int sealed = 0;
      for (int bytes = 0; next != null; next = pages.apply(++number)) {
        run.add(next);
        bytes += next.weight();
        sealed = next.isSealed() ? run.size() : sealed;
        if (next.isSealed() && bytes >= maxBytes) {
          break;
        }
      }
      return run.subList(0, sealed);
    }
  }

  /** For when the page that vouched for {@code unsealed} was lost. */
  private @Nullable Bulletin lastSealedBefore(Bulletin unsealed) {
    int reporter = unsealed.reporter();
    Page kept = vault.get(reporter, vault.highest(reporter));
    long floor =
        Math.max(
            kept == null ? 0 : kept.header().number(), unsealed.number() - Bulletin.SEAL_SPACING);
    for (long number = unsealed.number() - 1; number > floor; number--) {
      Bulletin page = get(reporter, number);
      if (page != null && page.isSealed()) {
        return page;
      }
    }
    return kept == null ? null : kept.bulletin();
  }

  private long highest(int reporter) {
    return Math.max(shelf.highest(reporter), vault.highest(reporter));
  }

  private @Nullable Bulletin get(int reporter, long number) {
    Bulletin followed = followed(reporter, number);
    return followed == null ? witnessed(reporter, number) : followed;
  }

  /** Null unless the page is in the news itself. */
  public @Nullable Bulletin followed(int reporter, long number) {
    byte[] bytes = number < 1 ? null : shelf.get(reporter, number);
    bytesRead += bytes == null ? 0 : bytes.length;
    return bytes == null ? null : ByteReader.decode(bytes, Bulletin::read);
  }

  private @Nullable Bulletin witnessed(int reporter, long number) {
    Page page = vault.get(reporter, number);
    return page == null ? null : page.bulletin();
  }
}
