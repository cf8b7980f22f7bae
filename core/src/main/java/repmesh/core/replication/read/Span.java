package repmesh.core.replication.read;

import java.util.List;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.log.PageHeader;

/** Some entries of a log, or some pages: {@code count} of them, numbered from {@code from}. */
record Span(Unit unit, long from, long count) {
  enum Unit {
    ENTRIES,
    PAGES
  }

  static Span pages(long first, long last) {
    return new Span(Unit.PAGES, first, last - first + 1);
  }

  /** Whether the span begins before that page. */
  boolean beginsBefore(PageHeader page) {
    return from < (unit == Unit.PAGES ? page.number() : page.firstSeq());
  }

  boolean beginsAfter(PageHeader page) {
    return from >= endOf(page);
  }

  boolean endsBy(PageHeader page) {
    return from + count <= endOf(page);
  }

  private long endOf(PageHeader page) {
    return unit == Unit.PAGES ? page.number() + 1 : page.nextSeq();
  }

  static Span read(ByteReader in) {
    var span = new Span(in.oneOf(List.of(Unit.values())), in.number(), in.number());
    ByteReader.require(
        span.from >= 1 && span.from < PageHeader.LIMIT, "numbers are from 1 and below 2^48");
    return span;
  }

  void write(ByteWriter out) {
    out.u8(unit == Unit.ENTRIES ? 0 : 1);
    out.number(from);
    out.number(count);
  }
}
