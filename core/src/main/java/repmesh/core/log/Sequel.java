package repmesh.core.log;

import java.util.ArrayList;
import java.util.List;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.bytes.Hash;
import repmesh.core.roster.Reporter;
import repmesh.core.roster.Signer;

/**
 * A sealed bulletin, less what a follower works out from the page before it. If the seal then
 * fails, that proves no forgery: the sender may be on another branch of the log.
 *
 * @param gapMillis from the stamp before to this one
 * @param paidAheadMillis from this stamp to the time until which the reporter has paid
 * @param quotaAheadMillis the same for its quota
 */
public record Sequel(
    int reporter,
    long number,
    long gapMillis,
    long paidAheadMillis,
    long quotaAheadMillis,
    int entryCount,
    Hash entriesHash,
    byte[] news,
    byte[] seal)
    implements Relayed {

  public static Sequel of(Bulletin sealed) {
    Header header = sealed.header();
    return new Sequel(
        header.reporter(),
        header.number(),
        header.stampMillis() - header.previousStampMillis(),
        header.paidUntilMillis() - header.stampMillis(),
        header.quotaUntilMillis() - header.stampMillis(),
        header.entryCount(),
        header.entriesHash(),
        sealed.news(),
        sealed.seal());
  }

  /** The first pages of one log's list that are sequels, in a row, and can share one seal. */
  public static List<Sequel> runAtStartOf(List<Relayed> pages) {
    var run = new ArrayList<Sequel>();
    for (Relayed page : pages) {
      if (!(page instanceof Sequel next) || next.number != pages.getFirst().number() + run.size()) {
        break;
      }
      run.add(next);
      if (next.needsItsSeal()) {
        break;
      }
    }
    return run;
  }

  /** The bulletin that this is, if it follows {@code before}, whose hash is given. */
  public Bulletin after(Header before, Hash beforeHash) {
    long stampMillis = before.stampMillis() + gapMillis;
    var header =
        new Header(
            reporter,
            number,
            before.stampMillis(),
            stampMillis,
            stampMillis + paidAheadMillis,
            stampMillis + quotaAheadMillis,
            before.nextSeq(),
            entryCount,
            beforeHash,
            entriesHash,
            Hash.of(news),
            before.setBack());
    return new Bulletin(header, news, seal);
  }

  static Sequel read(ByteReader in) {
    return new Sequel(
        Reporter.readNumber(in),
        in.number(),
        in.number(),
        in.number(),
        in.number(),
        in.upTo(Header.MAX_ENTRIES),
        Hash.read(in),
        in.raw(in.upTo(Bulletin.MAX_NEWS_BYTES)),
        in.raw(Signer.SIGNATURE_BYTES));
  }

  void write(ByteWriter out) {
    out.number(reporter);
    out.number(number);
    out.number(gapMillis);
    out.number(paidAheadMillis);
    out.number(quotaAheadMillis);
    out.number(entryCount);
    entriesHash.write(out);
    out.bytes(news);
    out.raw(seal);
  }
}
