package repmesh.core.gossip;

import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.log.Page;
import repmesh.core.log.PageHeader;
import repmesh.core.roster.Reporter;

/** Pages of one log that have not been heard, from {@code first} to {@code last} inclusive. */
public record PageGap(int reporter, long first, long last) {
  boolean contains(Page page) {
    return page.reporter() == reporter && page.number() >= first && page.number() <= last;
  }

  static PageGap read(ByteReader in) {
    var gap = new PageGap(Reporter.readNumber(in), in.number(), in.number());
    ByteReader.require(
        gap.first >= 1 && gap.first <= gap.last && gap.last < PageHeader.LIMIT,
        "a gap is a range of page numbers");
    return gap;
  }

  void write(ByteWriter out) {
    out.number(reporter);
    out.number(first);
    out.number(last);
  }
}
