package repmesh.core.replication;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import repmesh.core.host.Disk;
import repmesh.core.host.Machine;
import repmesh.core.legacy.LegacyKeyFiles;
import repmesh.core.legacy.LegacyPage;
import repmesh.core.legacy.LegacySeal;
import repmesh.core.legacy.LegacyValues;
import repmesh.core.log.Head;
import repmesh.core.log.Page;
import repmesh.core.log.PageHeader;
import repmesh.core.log.PageStore;
import repmesh.core.log.SkipLink;
import repmesh.core.log.StoredPage;
import repmesh.core.roster.Signer;

/**
 * Makes a tail of what an earlier version left. That kept only its last seal beside the key, and
 * could stop before the sealed page was stored. Most of its holders then have it as a draft.
 */
final class LegacyTail {
  private static final byte[] NO_SEAL = new byte[Signer.SIGNATURE_BYTES];

  private final int self;
  private final LegacyValues values;
  private final PageStore pages;
  private final @Nullable LegacyKeyFiles keyFiles;
  private final @Nullable LegacySeal lastSeal;
  private final boolean hasLostPages;

  LegacyTail(Machine machine, int self) {
    Disk disk = machine.disk();
    this.self = self;
    values = disk::load;
    pages = new PageStore(disk.vault());
    keyFiles = LegacyKeyFiles.decode(machine.keyFolder().tail().load());
    lastSeal = keyFiles == null ? null : keyFiles.lastSeal();
    if (lastSeal != null && pages.shelf().highest(self) < lastSeal.header().number() - 1) {
      disk.save(LegacyValues.LOST, new byte[] {1});
    }
    hasLostPages = disk.load(LegacyValues.LOST) != null;
  }

  /** Whether the tail's file is still an earlier version's. */
  boolean isInTheFile() {
    return keyFiles != null;
  }

  @Nullable LegacySeal lastSeal() {
    return lastSeal;
  }

  /** The end of the log on a disk from before there were last seals. Null for any other disk. */
  @Nullable PageHeader endOnDisk() {
    if (!values.predatesLastSeal(self)) {
      return null;
    }
    Page last = pages.lastLegacy(self);
    PageHeader end = last == null ? PageHeader.origin(self) : last.header();
    return end.number() == pages.shelf().highest(self) ? end : null;
  }

  /** No list says for which old pages this node gave receipts, so its disk must. */
  boolean hasLostPages() {
    return hasLostPages;
  }

  /** The old pages that it kept of logs that it does not witness. */
  Stream<KeptPages.Stretch> kept(IntStream unwitnessed) {
    Stream<KeptPages.Stretch> listed =
        Stream.ofNullable(keyFiles)
            .flatMap(it -> it.kept().stream())
            .map(it -> new KeptPages.Stretch(it.log(), it.first(), it.last()));
    Stream<KeptPages.Stretch> held =
        unwitnessed
            .mapToObj(pages::lastLegacy)
            .filter(Objects::nonNull)
            .map(last ->
                new KeptPages.Stretch(
                    last.reporter(), pages.shelf().ceiling(last.reporter(), 1), last.number()));
    return Stream.concat(listed, held);
  }

  /** The last pages up to that head, oldest first. None while this disk lacks the very last. */
  List<StoredPage> lastPages(Head head) {
    draft(self, head.number()).forEach(this::take);
    var last = new ArrayList<StoredPage>();
    for (Head wanted = head; wanted.number() > 0 && last.size() < Tail.MAX_UNSTORED; ) {
      StoredPage stored = pages.get(self, wanted);
      if (stored == null) {
        break;
      }
      last.addFirst(stored);
      wanted = SkipLink.step(stored.page().header(), 0);
    }
    return last;
  }

  /** The draft of that page, for its author, who alone has the seal. */
  List<StoredPage> draft(int author, long number) {
    return Stream.ofNullable(values.draft(author))
        .filter(draft -> draft.header().number() == number)
        .map(draft -> new StoredPage(Page.of(draft.withSignature(NO_SEAL)), List.of()))
        .toList();
  }

  /** Stores the page if the last seal is its own. Tells whether it is that one, or any draft. */
  boolean take(StoredPage offered) {
    if (!offered.page().header().isLegacy()) {
      return false;
    }
    LegacyPage page = offered.page().legacy();
    if (lastSeal == null || !lastSeal.header().equals(page.header())) {
      return Arrays.equals(page.signature(), NO_SEAL);
    }
    if (!pages.holds(offered.page())) {
      pages.put(new StoredPage(Page.of(page.withSignature(lastSeal.signature())), List.of()));
    }
    return true;
  }
}
