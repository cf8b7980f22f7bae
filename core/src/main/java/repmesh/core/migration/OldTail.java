package repmesh.core.migration;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.legacy.LegacyKeyFiles;
import repmesh.core.legacy.LegacyKeyFiles.KeptRange;
import repmesh.core.legacy.LegacyMembers;
import repmesh.core.legacy.LegacyPage;
import repmesh.core.legacy.LegacySeal;
import repmesh.core.legacy.LegacyValues;
import repmesh.core.log.Ancestry;
import repmesh.core.log.Head;
import repmesh.core.log.Page;
import repmesh.core.log.PageHeader;
import repmesh.core.log.PageStore;
import repmesh.core.log.SkipLink;
import repmesh.core.log.StoredPage;
import repmesh.core.replication.finality.SavedMark;
import repmesh.core.roster.Reporter;

/**
 * The end of a key's log under disk versions 6 to 8. Those kept at most the last seal beside the
 * key, and could stop while the sealed page was only a draft in the data folder.
 *
 * @param last null if that version had erased its last seal as an old copy
 */
record OldTail(
    Reporter author,
    @Nullable PageHeader last,
    LegacyKeyFiles keyFiles,
    LegacyValues values,
    PageStore pages) {
  /** An empty tail is also a new key's, but that is in no old data folder's roster. */
  static boolean isIn(KeyFiles files, LegacyValues values, int self) {
    byte[] tail = files.load(KeyFiles.Name.TAIL);
    if (tail == null) {
      return values.predatesLastSeal(self);
    }
    return tail.length > 0
        ? LegacyKeyFiles.decode(tail) != null
        : files.load(KeyFiles.Name.MARKS) == null
            && LegacyMembers.in(values).reporters().anyMatch(it -> it == self);
  }

  /** Null if the key is new, or has run under a later version. */
  static @Nullable OldTail find(
      KeyFiles files, LegacyValues values, PageStore pages, Reporter author) {
    int self = author.number();
    if (!isIn(files, values, self)) {
      return null;
    }
    LegacyKeyFiles keyFiles = LegacyKeyFiles.decode(files.load(KeyFiles.Name.TAIL));
    if (keyFiles != null) {
      LegacySeal seal = keyFiles.lastSeal();
      return new OldTail(
          author, seal == null ? null : PageHeader.of(seal.header()), keyFiles, values, pages);
    }
    Page onDisk = pages.lastLegacy(self);
    PageHeader last = onDisk == null ? PageHeader.origin(self) : onDisk.header();
    return last.number() == pages.shelf().highest(self)
        ? new OldTail(author, last, new LegacyKeyFiles(null, List.of()), values, pages)
        : null;
  }

  Head head() {
    return last == null || last.reporter() != author.number() ? Head.NONE : last.head();
  }

  /** Stores the last page, if the data folder has only its draft. */
  void sealDraft() {
    LegacySeal seal = keyFiles.lastSeal();
    LegacyPage draft = values.draft(author.number());
    if (seal != null && draft != null && draft.header().equals(seal.header())) {
      Page sealed = Page.of(draft.withSignature(seal.signature()));
      if (!pages.holds(sealed)) {
        pages.put(new StoredPage(sealed, List.of()));
      }
    }
  }

  /** The list of the pages that the key has kept of logs that it does not witness. */
  byte[] keptPages(IntStream unwitnessed) {
    Stream<KeptRange> held =
        unwitnessed
            .mapToObj(pages::lastLegacy)
            .filter(Objects::nonNull)
            .map(it ->
                new KeptRange(it.reporter(), pages.shelf().ceiling(it.reporter(), 1), it.number()));
    var byLog = new TreeMap<Integer, KeptRange>();
    Stream.concat(keyFiles.kept().stream(), held)
        .forEach(it ->
            byLog.merge(
                it.log(),
                it,
                (a, b) ->
                    new KeptRange(
                        a.log(), Math.min(a.first(), b.first()), Math.max(a.last(), b.last()))));
    var out = new ByteWriter();
    for (KeptRange range : byLog.values()) {
      out.number(range.log());
      SavedMark.NONE.write(out);
      out.number(1);
      out.number(range.first());
      out.number(range.last());
    }
    return out.toBytes();
  }

  /** The tail, or null for one that is lost. */
  byte @Nullable [] toBytes() {
    if (last == null) {
      return null;
    }
    var out = new ByteWriter();
    // The oldest roster under which the key can have written.
    out.number(Math.max(0, author.countsFromMillis() - 1));
    out.number(0);
    out.number(author.number() + 1L);
    last.head().write(out);
    if (last.number() > 0) {
      last.write(out);
      Ancestry.ofLegacy(last.head()).write(out);
      out.list(lastPages(), StoredPage::write);
    }
    // No idempotency keys are indexed or saved yet, so the node reads them back from its log.
    out.raw(new byte[4]);
    return out.toBytes();
  }

  /** Oldest first. None if the disk lacks the very last, which the node then fetches. */
  private List<StoredPage> lastPages() {
    var found = new ArrayList<StoredPage>();
    for (Head wanted = head(); wanted.number() > 0 && found.size() < SavedMark.MAX_BEFORE; ) {
      StoredPage stored = pages.get(author.number(), wanted);
      if (stored == null) {
        break;
      }
      found.addFirst(stored);
      wanted = SkipLink.step(stored.page().header(), 0);
    }
    return found;
  }
}
