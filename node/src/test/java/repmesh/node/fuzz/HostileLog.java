package repmesh.node.fuzz;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import repmesh.core.bytes.BitWriter;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.bytes.Hash;
import repmesh.core.log.Allowance;
import repmesh.core.log.Body;
import repmesh.core.log.Category;
import repmesh.core.log.Entry;
import repmesh.core.log.EntryTree;
import repmesh.core.log.Excerpt;
import repmesh.core.log.Header;
import repmesh.core.log.Kind;
import repmesh.core.log.News;
import repmesh.core.log.Notice;
import repmesh.core.log.Page;
import repmesh.core.log.Prefix;
import repmesh.core.log.RequestKey;
import repmesh.core.roster.Signer;
import repmesh.node.fuzz.Recipe.Trait;

/** An attacker's pages, properly chained and signed, with the news that a recipe asks for. */
final class HostileLog {
  /** What the allowance lets a page, an item and an entry take. */
  private static final int PAGE_BYTES = 400;

  private static final int ITEM_BYTES = 32;
  private static final int ENTRY_BYTES = 40;

  private static final int SPAN_MILLIS = 300_000;

  private final Recipe recipe;
  private final SplittableRandom random;
  private final Allowance allowance;
  private Header last;
  private int drawn;
  private long allowedBytes;
  private long items;

  HostileLog(Recipe recipe, int reporter, SplittableRandom random) {
    this.recipe = recipe;
    this.random = random;
    this.allowance = Allowance.toWrite(Cast.SIGNED.roster(), reporter);
    this.last = Header.origin(reporter);
  }

  Header last() {
    return last;
  }

  long allowedBytes() {
    return allowedBytes;
  }

  long items() {
    return items;
  }

  Page next(long nowMillis) {
    long earliest = nowMillis - (recipe.is(Trait.STAMPS, "backdated") ? SPAN_MILLIS : 0);
    long stamp = Math.clamp(last.paidUntilMillis(), earliest, nowMillis);
    News news = news(stamp);
    byte[] newsBytes = recipe.is(Trait.PADDING, "news") ? padded() : ByteWriter.encode(news::write);
    List<Entry> untold =
        recipe.is(Trait.NEWS, "untold") ? accusations(recipe.number(Trait.ITEMS)) : List.of();
    boolean padsBody = recipe.is(Trait.PADDING, "body");
    int entries = padsBody ? news.items().size() : untold.size();
    byte[] body = padsBody ? body(entries) : ByteWriter.encode(new Body(untold, List.of())::write);
    var header =
        new Header(
            last.reporter(),
            last.number() + 1,
            last.stampMillis(),
            stamp,
            allowance.paidUntil(last.paidUntilMillis(), stamp, Math.max(entries, news.size())),
            allowance.quota().usedUntil(last, stamp, news),
            last.nextSeq(),
            entries,
            last.number() == 0 ? Hash.NONE : last.hash(),
            EntryTree.hashOf(body),
            Hash.of(newsBytes));
    if (allowance.admits(last, header, news)) {
      allowedBytes += PAGE_BYTES + (long) ITEM_BYTES * news.size() + (long) ENTRY_BYTES * entries;
    }
    items += news.size();
    last = header;
    return new Page(header, newsBytes, body, new byte[Signer.SIGNATURE_BYTES]);
  }

  Prefix nextPrefix() {
    drawn++;
    return switch (recipe.get(Trait.PREFIXES)) {
      case "one" -> Prefix.v4(10 << 24, 24);
      case "few" -> Prefix.v4(10 << 24 | drawn % 16 << 8, 24);
      case "consecutive" -> Prefix.v4((10 << 24) + drawn, 32);
      case "long" -> new Prefix(true, random.nextLong(), random.nextLong(), 128);
      case "same-hash" -> Collisions.prefixOfOneHash(drawn);
      case "same-rank" -> Collisions.prefixOfOneRank(drawn);
      default -> Prefix.v4(random.nextInt() << 8, 24);
    };
  }

  private List<Entry> accusations(int count) {
    var entries = new ArrayList<Entry>();
    while (entries.size() < count) {
      int confidence = Entry.CERTAIN - along(Trait.CONFIDENCES, Entry.CERTAIN);
      entries.add(new Entry(Kind.ATTACK, nextPrefix(), Category.SCAN, confidence));
    }
    return entries;
  }

  /** Of pages in the liar's name that it never logged: small ones, or else a few of the largest. */
  private News excerpts(long stampMillis) {
    var excerpts = new ArrayList<Excerpt>();
    for (int size = 0; size < recipe.number(Trait.ITEMS); size += excerpts.getLast().size()) {
      excerpts.add(excerpt(stampMillis));
    }
    return News.NONE.carrying(excerpts);
  }

  Excerpt excerpt(long stampMillis) {
    int entries = Math.min(recipe.number(Trait.COUNT), Header.MAX_ENTRIES);
    byte[] body = ByteWriter.encode(new Body(accusations(entries), List.of())::write);
    long stamp = stampMillis - along(Trait.AGES, SPAN_MILLIS);
    var header =
        new Header(
            Cast.LIAR,
            drawn,
            0,
            stamp,
            stamp,
            stamp,
            1,
            entries,
            Hash.NONE,
            EntryTree.hashOf(body),
            Hash.NONE);
    var offsets = new BitSet();
    offsets.set(0, Math.min(entries, 1 + random.nextInt(2) * (Excerpt.MAX_ENTRIES - 1)));
    return Excerpt.of(
        new Page(header, new byte[0], body, new byte[Signer.SIGNATURE_BYTES]), offsets);
  }

  private News news(long stampMillis) {
    if (recipe.is(Trait.NEWS, "excerpts")) {
      return excerpts(stampMillis);
    }
    if (recipe.is(Trait.NEWS, "untold")) {
      return News.NONE.owing(News.Owes.ANYTHING);
    }
    var told = new ArrayList<News.Item>();
    var notices = new ArrayList<Notice>();
    Kind kind =
        switch (recipe.get(Trait.NEWS)) {
          case "clears" -> Kind.CLEAR;
          case "confirmed" -> Kind.CONFIRM_ATTACK;
          case "benign" -> Kind.CONFIRM_BENIGN;
          default -> Kind.ATTACK;
        };
    for (int left = recipe.number(Trait.ITEMS); left > 0; left--) {
      Prefix prefix = nextPrefix();
      int age = along(Trait.AGES, SPAN_MILLIS);
      if (!recipe.is(Trait.NEWS, "notices")) {
        int confidence = Entry.CERTAIN - along(Trait.CONFIDENCES, Entry.CERTAIN);
        told.add(new News.Item(kind, prefix, confidence, kind == Kind.ATTACK ? age : 0));
      }
      if (recipe.is(Trait.NEWS, "notices") || recipe.is(Trait.NEWS, "called")) {
        notices.add(new Notice(prefix, true, stampMillis - age));
      }
    }
    return new News(told, notices);
  }

  private int along(Trait trait, int span) {
    return switch (recipe.get(trait)) {
      case "rising" -> drawn % span;
      case "falling" -> span - 1 - drawn % span;
      case "random" -> random.nextInt(span);
      default -> 0;
    };
  }

  /** Each entry is in two requests. */
  private static byte[] body(int entries) {
    var entry = new Entry(Kind.ATTACK, Prefix.v4(10 << 24, 24), Category.SCAN, 1);
    var request = new Body.Request(new RequestKey(1, 1), 0, 1);
    int requests = Math.min(2 * entries, Header.MAX_ENTRIES);
    return ByteWriter.encode(
        new Body(Collections.nCopies(entries, entry), Collections.nCopies(requests, request))
            ::write);
  }

  /** One accusation, whose address is written as so many zeros. */
  private static byte[] padded() {
    var out = new ByteWriter();
    out.number(1);
    var bits = new BitWriter(out);
    bits.bits(1, 3);
    bits.bits(32, 14);
    bits.bits(1, 16);
    bits.unary(3_000_000);
    bits.finish();
    out.number(0);
    out.number(0);
    out.flag(false);
    return out.toBytes();
  }
}
