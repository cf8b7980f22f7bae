package repmesh.core.custody;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.custody.MissingRange.Span;
import repmesh.core.host.Self;
import repmesh.core.log.Header;
import repmesh.core.shelf.Vault;

/**
 * The pages that this node holds as one of a log's {@link Keepers}, or as a stand-in. No roster
 * says which those are, and their author may be gone, so the list is kept beside the key.
 */
final class KeptPages {
  /** A span reaches up to twice so far past the last page, so that the list seldom changes. */
  private static final int PAGES_AHEAD = 128;

  private final Self self;
  private final Map<Integer, Span> spans = new TreeMap<>();
  private boolean isSaving;
  private boolean hasChanged;

  /** Without a list, as after an upgrade, it goes by what the vault holds. */
  KeptPages(Self self, Vault vault) {
    this.self = self;
    byte[] saved = self.besideKey().keptPages().load();
    if (saved != null) {
      for (var in = new ByteReader(saved); in.remaining() > 0; ) {
        spans.put(in.integer(), new Span(in.number(), in.number()));
      }
      return;
    }
    for (var reporter : self.directory().reporters()) {
      int log = reporter.number();
      if (!isInTheRoster(log) && vault.highest(log) > 0) {
        spans.put(log, new Span(vault.ceiling(log, 1), vault.highest(log)));
      }
    }
    save();
  }

  /** Takes note of a page for which this node is about to give a receipt. */
  void add(Header page) {
    int log = page.reporter();
    Span span = spans.get(log);
    long number = Math.min(page.number(), ByteReader.MAX_NUMBER - 2 * PAGES_AHEAD);
    if (page.entryCount() == 0
        || (span != null && span.from() <= number && number + PAGES_AHEAD <= span.to())
        || isInTheRoster(log)) {
      return;
    }
    long to = number + 2 * PAGES_AHEAD;
    spans.put(
        log,
        span == null
            ? new Span(number, to)
            : new Span(Math.min(span.from(), number), Math.max(span.to(), to)));
    save();
  }

  @Nullable Span of(int log) {
    return spans.get(log);
  }

  List<Integer> logs() {
    return List.copyOf(spans.keySet());
  }

  /** Whether the roster says that this node holds the log. */
  boolean isInTheRoster(int log) {
    return log == self.number()
        || self.directory().witnessGroups().witness(self.witnessGroup(), log) == self.number();
  }

  /** One write at a time, however often authors change the list. */
  private void save() {
    hasChanged = isSaving;
    if (isSaving) {
      return;
    }
    isSaving = true;
    var out = new ByteWriter();
    spans.forEach((log, span) -> {
      out.number(log);
      out.number(span.from());
      out.number(span.to());
    });
    self.besideKey().keptPages().save(out.toBytes(), this::saved);
  }

  private void saved() {
    isSaving = false;
    if (hasChanged) {
      save();
    }
  }
}
