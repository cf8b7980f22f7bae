package repmesh.core.custody;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.bytes.Hash;
import repmesh.core.log.Allowance;
import repmesh.core.log.Body;
import repmesh.core.log.Entry;
import repmesh.core.log.EntryTree;
import repmesh.core.log.Header;
import repmesh.core.log.News;
import repmesh.core.log.Page;
import repmesh.core.log.RequestKey;
import repmesh.core.log.SetBack;

/** The requests that go into one page. */
final class Batch {
  private final List<Post> posts = new ArrayList<>();
  private final List<Entry> entries = new ArrayList<>();
  private final Map<RequestKey, Body.Request> requests = new LinkedHashMap<>();
  private final long firstSeq;
  private int room;

  Batch(long firstSeq, int room) {
    this.firstSeq = firstSeq;
    this.room = Math.min(room, Header.MAX_ENTRIES);
  }

  /** Takes the whole request, or leaves it for a later page. */
  boolean add(Post post) {
    RequestKey key = post.key();
    int count = post.entries().size();
    if (entries.size() + count > room) {
      // Nor may smaller ones pass it, or a large request could wait for ever.
      room = 0;
      return false;
    }
    if (key != null
        && requests.putIfAbsent(key, new Body.Request(key, entries.size(), count)) != null) {
      return false;
    }
    post.placeAt(firstSeq + entries.size());
    posts.add(post);
    entries.addAll(post.entries());
    return true;
  }

  /** The unsigned page that comes after {@code last}. */
  static Page page(Header last, long stampMillis, Allowance allowance, Body body, News news) {
    return page(last, last, last.setBack(), stampMillis, allowance, body, news);
  }

  /** The same, but it passes over all pages from {@code firstAhead} on. */
  static Page pageThatSetsBack(
      Header last, Header firstAhead, long stampMillis, Allowance allowance, Body body, News news) {
    var kept =
        new Header(
            last.reporter(),
            0,
            0,
            firstAhead.previousStampMillis(),
            0,
            0,
            1,
            0,
            Hash.NONE,
            Hash.NONE,
            Hash.NONE);
    var setBack = new SetBack(firstAhead.number() - 1, last.number() + 1);
    return page(last, kept, setBack, stampMillis, allowance, body, news);
  }

  /** Its times go on from those of {@code timed}. */
  private static Page page(
      Header last,
      Header timed,
      SetBack setBack,
      long stampMillis,
      Allowance allowance,
      Body body,
      News news) {
    byte[] bodyBytes = ByteWriter.encode(body::write);
    byte[] newsBytes = ByteWriter.encode(news::write);
    int entries = body.entries().size();
    var header =
        new Header(
            last.reporter(),
            last.number() + 1,
            timed.stampMillis(),
            stampMillis,
            allowance.paidUntil(
                timed.paidUntilMillis(), stampMillis, Math.max(entries, news.size())),
            allowance.quota().usedUntil(timed, stampMillis, news),
            last.nextSeq(),
            entries,
            last.number() == 0 ? Hash.NONE : last.hash(),
            EntryTree.hashOf(bodyBytes),
            Hash.of(newsBytes),
            setBack);
    return new Page(header, newsBytes, bodyBytes, new byte[0]);
  }

  List<Post> posts() {
    return posts;
  }

  Body body() {
    return new Body(entries, List.copyOf(requests.values()));
  }
}
