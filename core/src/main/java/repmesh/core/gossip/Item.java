package repmesh.core.gossip;

import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.log.Heartbeat;
import repmesh.core.log.Page;
import repmesh.core.log.Sections;
import repmesh.core.log.SignedHead;

/** What one signature covers: a page, a heartbeat, both, or only the head that they name. */
public record Item(SignedHead signed, @Nullable Page page, @Nullable Sections sections) {
  /** About what a head and its signature take on the wire, and a header as much again. */
  private static final int HEAD_BYTES = 120;

  public static Item of(Heartbeat heartbeat) {
    return new Item(heartbeat.signed(), null, heartbeat.sections());
  }

  public static Item of(SignedHead head) {
    return new Item(head, null, null);
  }

  public static Item of(Page page, @Nullable Sections sections) {
    return new Item(page.signed(), page, sections);
  }

  static int wireBytes(Page page) {
    return 3 * HEAD_BYTES + page.content().length;
  }

  int wireBytes() {
    return (page == null ? HEAD_BYTES : wireBytes(page))
        + (sections == null ? 0 : sections.bytes().length);
  }

  int reporter() {
    return signed.reporter();
  }

  static Item read(ByteReader in) {
    if (!in.flag()) {
      return in.flag() ? of(Heartbeat.read(in)) : of(SignedHead.read(in));
    }
    Sections sections = in.optional(Sections::read);
    Page page = Page.read(in, sections);
    ByteReader.require(
        sections == null || !page.header().isLegacy(), "an old page has no sections");
    return of(page, sections);
  }

  void write(ByteWriter out) {
    out.flag(page != null);
    if (page != null) {
      out.optional(sections, Sections::write);
      page.write(out, sections);
    } else if (sections != null) {
      out.optional(new Heartbeat(signed, sections), Heartbeat::write);
    } else {
      out.flag(false);
      signed.write(out);
    }
  }
}
