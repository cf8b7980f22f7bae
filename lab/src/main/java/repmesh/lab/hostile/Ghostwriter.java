package repmesh.lab.hostile;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.bytes.Hash;
import repmesh.core.host.Shelf;
import repmesh.core.log.Allowance;
import repmesh.core.log.Body;
import repmesh.core.log.Entry;
import repmesh.core.log.EntryTree;
import repmesh.core.log.Header;
import repmesh.core.log.Kind;
import repmesh.core.log.News;
import repmesh.core.log.Notice;
import repmesh.core.log.Page;
import repmesh.core.log.Prefix;
import repmesh.core.log.SealedHeader;
import repmesh.core.roster.Signer;

/** Seals pages on one branch of a log, with no draft and no witness. */
final class Ghostwriter {
  private final Means means;
  private final Signer signer;
  private Header last;

  Ghostwriter(Means means, Signer signer, Header last) {
    this.means = means;
    this.signer = signer;
    this.last = last;
  }

  /** Goes on from the last page that the honest node inside has sealed. */
  static Ghostwriter ofOwnLog(Means means) {
    Shelf vault = means.host().disk().vault();
    long highest = vault.highest(means.self());
    byte[] page = highest == 0 ? null : vault.get(means.self(), highest);
    Header last =
        page == null ? Header.origin(means.self()) : ByteReader.decode(page, Page::read).header();
    return new Ghostwriter(means, means.host().signer(), last);
  }

  /** Certain verdicts on every prefix that has lately been accused, and on an innocent one. */
  Page vote(Kind kind, long stampMillis) {
    var items = new ArrayList<News.Item>();
    means.accused().forEach(prefix -> items.add(new News.Item(kind, prefix, Entry.CERTAIN)));
    items.add(new News.Item(kind, means.innocent(), Entry.CERTAIN));
    return write(new News(items, List.of()), stampMillis);
  }

  /** Smears the innocent prefix and clears the accused, with a call or a second of each vote. */
  Page voteAndCall(long wantedMillis) {
    long stampMillis = Math.max(wantedMillis, last.stampMillis());

    var items = new ArrayList<News.Item>();
    var notices = new ArrayList<Notice>();
    var prefixes = new LinkedHashSet<>(means.accused());
    prefixes.add(means.innocent());
    for (Prefix prefix : prefixes) {
      boolean attack = prefix.equals(means.innocent());
      items.add(new News.Item(attack ? Kind.ATTACK : Kind.CLEAR, prefix, Entry.CERTAIN));
      notices.add(new Notice(prefix, attack, stampMillis));
    }
    return write(new News(items, notices), stampMillis);
  }

  Page write(News news, long wantedMillis) {
    return write(List.of(), news, wantedMillis);
  }

  Page write(List<Entry> entries, News news, long wantedMillis) {
    byte[] body = ByteWriter.encode(new Body(entries, List.of())::write);
    long stampMillis = Math.max(wantedMillis, last.stampMillis());
    entries.forEach(it -> means.claim(it.kind(), it.prefix(), it.confidence(), stampMillis));
    news.items().stream()
        .filter(it -> it.confidence() > 0)
        .forEach(it -> means.claim(it.kind(), it.prefix(), it.confidence(), stampMillis));
    for (Notice notice : news.notices()) {
      Kind kind = notice.attack() ? Kind.ATTACK : Kind.CLEAR;
      means.claim(kind, notice.prefix(), 0, notice.quorumMillis());
    }
    byte[] newsBytes = ByteWriter.encode(news::write);
    Allowance allowance = Allowance.toWrite(means.node().directory().roster(), last.reporter());
    last =
        new Header(
            last.reporter(),
            last.number() + 1,
            last.stampMillis(),
            stampMillis,
            allowance.paidUntil(
                last.paidUntilMillis(), stampMillis, Math.max(entries.size(), news.size())),
            allowance.quota().usedUntil(last, stampMillis, news),
            last.nextSeq(),
            entries.size(),
            last.number() == 0 ? Hash.NONE : last.hash(),
            EntryTree.hashOf(body),
            Hash.of(newsBytes));
    return new Page(last, newsBytes, body, SealedHeader.sign(last, means.mesh(), signer).seal());
  }
}
