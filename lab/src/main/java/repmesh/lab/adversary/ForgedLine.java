package repmesh.lab.adversary;

import java.util.List;
import repmesh.core.bytes.Hash;
import repmesh.core.host.Signatures;
import repmesh.core.log.Allowance;
import repmesh.core.log.Ancestry;
import repmesh.core.log.Page;
import repmesh.core.log.PageHeader;
import repmesh.core.log.Sections;
import repmesh.core.log.SignedHead;
import repmesh.core.log.StoredPage;
import repmesh.core.log.entry.Entry;
import repmesh.core.roster.Roster;

/** The end of one line of a log, from which a thief can sign on as often as it likes. */
public record ForgedLine(PageHeader last, Ancestry ancestry) {
  public static ForgedLine of(int seat, List<PageHeader> headers) {
    var line = new ForgedLine(PageHeader.origin(seat), Ancestry.NONE);
    for (PageHeader header : headers) {
      line = line.after(header);
    }
    return line;
  }

  public ForgedLine after(PageHeader next) {
    return new ForgedLine(next, ancestry.after(next.head()));
  }

  /** As if so many pages had followed, and had ended before that entry. */
  public ForgedLine skip(long pages, long nextSeq) {
    ForgedLine line = this;
    for (long page = 1; page <= pages; page++) {
      line =
          line.after(
              new PageHeader(
                  last.reporter(),
                  last.number() + page,
                  last.stampMillis(),
                  last.stampMillis(),
                  last.usage(),
                  nextSeq,
                  0,
                  Hash.NONE,
                  line.ancestry.next(),
                  Hash.NONE,
                  Hash.NONE,
                  new byte[0]));
    }
    return line;
  }

  Page sign(Accomplice liar, List<Entry> entries, long wantedMillis) {
    return sign(liar.key(), liar.core().roster().roster(), entries, wantedMillis);
  }

  /** The next page, dated as near to that time as the line allows. */
  public Page sign(Signatures key, Roster roster, List<Entry> entries, long wantedMillis) {
    return sign(key, roster, entries, wantedMillis, last.nextSeq());
  }

  Page sign(Signatures key, Roster roster, List<Entry> entries, long wantedMillis, long firstSeq) {
    long stampMillis = Math.max(wantedMillis, last.stampMillis() + 1);
    byte[] content = Page.encode(entries);
    Allowance allowance = Allowance.toWrite(roster, last.reporter());
    var header =
        new PageHeader(
            last.reporter(),
            last.number() + 1,
            last.stampMillis(),
            stampMillis,
            allowance.after(last.usage(), stampMillis, entries.size()),
            firstSeq,
            entries.size(),
            last.head().hash(),
            ancestry.next(),
            Hash.of(content),
            StoredPage.hashOf(List.of()),
            new byte[0]);
    return new Page(
        header,
        content,
        SignedHead.sign(key, last.reporter(), stampMillis, header.head(), Sections.NONE.hash()));
  }
}
