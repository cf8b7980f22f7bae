package repmesh.node.fuzz;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import repmesh.core.bytes.Hash;
import repmesh.core.host.Signatures;
import repmesh.core.log.Allowance;
import repmesh.core.log.Ancestry;
import repmesh.core.log.Page;
import repmesh.core.log.PageHeader;
import repmesh.core.log.Sections;
import repmesh.core.log.StoredPage;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.log.entry.RequestKey;
import repmesh.core.roster.Key;
import repmesh.core.roster.Signer;
import repmesh.node.fuzz.Recipe.Trait;

/** An attacker's pages, properly chained and signed, with the entries that a recipe asks for. */
final class HostileLog {
  /** What the allowance lets a page and an entry take. */
  private static final int PAGE_BYTES = 400;

  private static final int ENTRY_BYTES = 40;

  /** Heartbeats have a budget of their own. This much is a guest's, for the 2 s of an attack. */
  private static final int SECTIONS_BUDGET_BYTES = 1_000_000;

  private static final int SPAN_MILLIS = 300_000;

  private final Recipe recipe;
  private final SplittableRandom random;
  private final Allowance allowance;
  private final Signatures signatures;
  private PageHeader last;
  private Ancestry ancestry = Ancestry.NONE;
  private int drawn;
  private long allowedBytes;
  private long items;
  private long sectionBytes;

  HostileLog(Recipe recipe, int reporter, SplittableRandom random) {
    this.recipe = recipe;
    this.random = random;
    this.allowance = Allowance.toWrite(FuzzSeats.SIGNED.roster(), reporter);
    this.last = PageHeader.origin(reporter);
    Key key = reporter == FuzzSeats.LIAR ? FuzzSeats.key(reporter) : FuzzSeats.INVITATION.key();
    Signer signer = new FuzzSignatures().signer(key);
    this.signatures =
        new Signatures(FuzzSeats.SIGNED.roster().meshId(), signer, FuzzSignatures.OFFLINE)
            .withRunKey(signer.newRunSigner(new SplittableRandom(reporter)), key);
  }

  PageHeader last() {
    return last;
  }

  long allowedBytes() {
    return allowedBytes + Math.min(sectionBytes, SECTIONS_BUDGET_BYTES);
  }

  long items() {
    return items;
  }

  StoredPage next(long nowMillis, Sections sections) {
    long earliest = nowMillis - (recipe.is(Trait.STAMPS, "backdated") ? SPAN_MILLIS : 0);
    long stamp =
        Math.max(
            last.stampMillis() + 1,
            Math.clamp(last.usage().rateUntilMillis(), earliest, nowMillis));
    List<Entry> entries = entries();
    byte[] content = Page.encode(entries);
    if (recipe.is(Trait.PADDING, "entries")) {
      content = Arrays.copyOf(content, 32 * entries.size());
    }
    List<StoredPage.Request> requests =
        Collections.nCopies(
            recipe.is(Trait.PADDING, "requests") ? entries.size() : 0,
            new StoredPage.Request(new RequestKey(1, 1), 0, 1));
    var header =
        new PageHeader(
            last.reporter(),
            last.number() + 1,
            last.stampMillis(),
            stamp,
            allowance.after(last.usage(), stamp, entries.size()),
            last.nextSeq(),
            entries.size(),
            last.head().hash(),
            ancestry.next(),
            Hash.of(content),
            StoredPage.hashOf(requests),
            new byte[0]);
    if (allowance.admits(last.usage(), header)) {
      allowedBytes += PAGE_BYTES + (long) ENTRY_BYTES * entries.size();
    }
    items += entries.size();
    sectionBytes += sections.bytes().length;
    last = header;
    ancestry = ancestry.after(header.head());
    return new StoredPage(Page.sign(signatures, header, content, sections), requests);
  }

  Prefix nextPrefix() {
    drawn++;
    return switch (recipe.get(Trait.PREFIXES)) {
      case "one" -> Prefix.v4(10 << 24, 24);
      case "few" -> Prefix.v4(10 << 24 | drawn % 16 << 8, 24);
      case "consecutive" -> Prefix.v4((10 << 24) + drawn, 32);
      case "long" -> new Prefix(true, random.nextLong(), random.nextLong(), 128);
      case "same-hash" -> Collisions.prefixOfOneHash(drawn);
      default -> Prefix.v4(random.nextInt() << 8, 24);
    };
  }

  /** A time that the recipe puts at or before now. */
  long aged(long nowMillis) {
    return nowMillis - along(Trait.AGES, SPAN_MILLIS);
  }

  private List<Entry> entries() {
    Kind kind =
        switch (recipe.get(Trait.ENTRIES)) {
          case "clears" -> Kind.CLEAR;
          case "confirmed" -> Kind.CONFIRM_ATTACK;
          case "benign" -> Kind.CONFIRM_BENIGN;
          default -> Kind.ATTACK;
        };
    var entries = new ArrayList<Entry>();
    while (entries.size() < recipe.number(Trait.ITEMS)) {
      int confidence = Entry.CERTAIN - along(Trait.CONFIDENCES, Entry.CERTAIN);
      entries.add(
          kind.isVerdict()
              ? new Entry(kind, nextPrefix(), Category.SCAN, confidence)
              : Entry.confirmation(nextPrefix(), kind == Kind.CONFIRM_ATTACK));
    }
    return entries;
  }

  private int along(Trait trait, int span) {
    return switch (recipe.get(trait)) {
      case "rising" -> drawn % span;
      case "falling" -> span - 1 - drawn % span;
      case "random" -> random.nextInt(span);
      default -> 0;
    };
  }
}
