package repmesh.core.gossip;

import java.util.ArrayList;
import java.util.List;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.bytes.Hash;
import repmesh.core.log.Allowance;
import repmesh.core.log.Bulletin;
import repmesh.core.log.Header;
import repmesh.core.log.News;
import repmesh.core.log.SealedHeader;
import repmesh.core.roster.Seats;

/** Logs for a {@link Follower}. */
final class EmptyPages {
  static final byte[] NO_BODY = {};

  private EmptyPages() {}

  /** Adds empty pages, 100 ms apart. */
  static List<Bulletin> grow(int author, List<Bulletin> start, int more, long fromMillis) {
    var pages = new ArrayList<>(start);
    byte[] news = ByteWriter.encode(News.NONE::write);
    Allowance allowance = Allowance.toWrite(Follower.ROSTER, 0);
    for (long stamp = fromMillis; pages.size() < start.size() + more; stamp += 100) {
      Header last = pages.isEmpty() ? Header.origin(author) : pages.getLast().header();
      var header =
          new Header(
              author,
              last.number() + 1,
              last.stampMillis(),
              stamp,
              allowance.paidUntil(last.paidUntilMillis(), stamp, 1),
              last.nextSeq(),
              1,
              pages.isEmpty() ? Hash.NONE : last.hash(),
              Hash.of(NO_BODY),
              Hash.of(news));
      SealedHeader sealed =
          SealedHeader.sign(header, Follower.ROSTER.meshId(), Seats.signer(author));
      pages.add(new Bulletin(header, news, sealed.seal()));
    }
    return pages;
  }
}
