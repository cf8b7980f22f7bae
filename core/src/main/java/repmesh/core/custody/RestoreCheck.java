package repmesh.core.custody;

import repmesh.core.custody.MissingRange.Span;
import repmesh.core.host.Self;
import repmesh.core.log.Page;
import repmesh.core.roster.Reporter;
import repmesh.core.shelf.Vault;
import repmesh.core.wire.Message.Fetched;

/**
 * Checks the {@link KeptPages} of one log that a lost disk has fetched again. They came from
 * whoever answered first, and the only honest copies may be at other keepers, whom nobody knows. So
 * every seat is asked for the last pages for which this node gave receipts. If one shows others,
 * the fork is proved and the node warns, before the next disk is replaced.
 */
final class RestoreCheck {
  private static final long REST_MILLIS = 1_000;

  private final Self self;
  private final Vault vault;
  private final Fetcher fetcher;
  private final int log;
  private final Span span;
  private boolean isDue;
  private boolean isContested;
  private long restUntilMillis;
  private int awaited;
  private int answered;

  /** A restart must not end the check, so the disk says that one is due. */
  RestoreCheck(Self self, Vault vault, Fetcher fetcher, int log, Span span) {
    this.self = self;
    this.vault = vault;
    this.fetcher = fetcher;
    this.log = log;
    this.span = span;
    byte[] saved = self.disk().load(name());
    this.isDue =
        (saved != null && saved.length > 0) || vault.firstMissing(log, span.from()) == span.from();
    if (isDue) {
      self.disk().save(name(), new byte[1]);
    }
  }

  boolean hasEnded() {
    return !isDue;
  }

  boolean isContested() {
    return isContested;
  }

  /** Call it once the gaps are filled. */
  void advance() {
    if (!isDue || awaited > 0 || self.uptimeMillis() < restUntilMillis) {
      return;
    }
    Page first = vault.get(log, vault.ceiling(log, KeptPages.lastWidenedAt(span)));
    first = first == null ? vault.get(log, vault.ceiling(log, span.from())) : first;
    if (first == null) {
      isDue = false;
      return;
    }
    long fromSeq = first.header().firstSeq();
    answered = 0;
    awaited = self.roster().seatCount();
    for (Reporter seat : self.roster().seats()) {
      fetcher.entries(
          seat.number(), log, fromSeq, Integer.MAX_VALUE, this::isHeld, this::take, this::count);
    }
  }

  private void take(Fetched answer) {
    answered++;
    isContested |=
        answer.pages().stream().anyMatch(it -> vault.has(log, it.header().number()) && !isHeld(it));
    count();
  }

  private void count() {
    if (--awaited > 0) {
      return;
    }
    restUntilMillis = self.uptimeMillis() + self.queueing().stretch(REST_MILLIS);
    isDue = !isContested && 2 * answered <= self.roster().seatCount();
    if (!isDue && !isContested) {
      self.disk().save(name(), new byte[0]);
    }
  }

  private boolean isHeld(Page page) {
    return vault.hash(log, page.header().number()).equals(page.header().hash());
  }

  private String name() {
    return "restoring-" + log;
  }
}
