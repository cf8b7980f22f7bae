package repmesh.core.gossip;

import java.util.List;
import repmesh.core.bytes.Hash;
import repmesh.core.host.Signatures;
import repmesh.core.log.Allowance;
import repmesh.core.log.Ancestry;
import repmesh.core.log.Head;
import repmesh.core.log.Heartbeat;
import repmesh.core.log.Page;
import repmesh.core.log.PageHeader;
import repmesh.core.log.Sections;
import repmesh.core.log.SignedHead;
import repmesh.core.log.StoredPage;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.roster.Roster;
import repmesh.core.testing.FakeSigner;

/** Signs one line of a log, as its author or a thief would. */
public final class PageSigner {
  private final Signatures signatures;
  private final Allowance allowance;
  private PageHeader last;
  private Ancestry ancestry = Ancestry.NONE;

  public PageSigner(Roster roster, int reporter) {
    this(roster, reporter, reporter);
  }

  public PageSigner(Roster roster, int reporter, int key) {
    this(
        new Signatures(roster.meshId(), FakeSigner.numbered(key), FakeSigner.VERIFIER),
        Allowance.toWrite(roster, reporter),
        PageHeader.origin(reporter));
  }

  private PageSigner(Signatures signatures, Allowance allowance, PageHeader last) {
    this.signatures = signatures;
    this.allowance = allowance;
    this.last = last;
  }

  public static Entry accusation(int network) {
    return new Entry(
        Kind.ATTACK, Prefix.v4(0x2d000000 | network << 8, 24), Category.SCAN, Entry.CERTAIN);
  }

  PageSigner fork() {
    var rival = new PageSigner(signatures, allowance, last);
    rival.ancestry = ancestry;
    return rival;
  }

  Head head() {
    return last.head();
  }

  Page next(long stampMillis, int network) {
    return next(stampMillis, List.of(accusation(network)));
  }

  public Page next(long stampMillis, List<Entry> entries) {
    return next(stampMillis, entries.size(), Page.encode(entries));
  }

  Page next(long stampMillis, int entries, byte[] content) {
    return next(stampMillis, entries, content, allowance.after(last.usage(), stampMillis, entries));
  }

  /** As if no page before it had spent any of the allowance. */
  Page nextOverdrawn(long stampMillis, List<Entry> entries) {
    return next(
        stampMillis,
        entries.size(),
        Page.encode(entries),
        allowance.after(Allowance.Usage.NONE, stampMillis, entries.size()));
  }

  Heartbeat heartbeat(long stampMillis, Sections sections) {
    return Heartbeat.sign(signatures, last.reporter(), stampMillis, head(), sections);
  }

  private Page next(long stampMillis, int entries, byte[] content, Allowance.Usage usage) {
    last =
        new PageHeader(
            last.reporter(),
            last.number() + 1,
            last.stampMillis(),
            stampMillis,
            usage,
            last.nextSeq(),
            entries,
            head().hash(),
            ancestry.next(),
            Hash.of(content),
            StoredPage.hashOf(List.of()),
            new byte[0]);
    ancestry = ancestry.after(head());
    return new Page(
        last,
        content,
        SignedHead.sign(signatures, last.reporter(), stampMillis, head(), Sections.NONE.hash()));
  }
}
