package repmesh.core.gossip;

import java.util.List;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.log.Heartbeat;
import repmesh.core.log.Page;
import repmesh.core.log.Sections;
import repmesh.core.log.SectionsRun;
import repmesh.core.log.SignedHead;

/** What one signature covers: a page, a heartbeat, both, or only the head that they name. */
public record Item(SignedHead signed, @Nullable Page page, @Nullable Sections sections) {
  /** About what a head takes on the wire without its signature, and a page without its content. */
  private static final int HEAD_BYTES = 56;

  private static final int PAGE_BYTES = 296;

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
    return PAGE_BYTES + page.signed().signatureBytes() + page.content().length;
  }

  int wireBytes() {
    return (page == null ? HEAD_BYTES + signed.signatureBytes() : wireBytes(page))
        + (sections == null ? 0 : sections.bytes().length);
  }

  int reporter() {
    return signed.reporter();
  }

  static List<Item> readAll(ByteReader in, int most) {
    var run = new SectionsRun();
    return in.list(most, each -> read(each, run));
  }

  static void writeAll(List<Item> items, ByteWriter out) {
    var run = new SectionsRun();
    out.list(items, (item, to) -> item.write(to, run));
  }

  private static Item read(ByteReader in, SectionsRun run) {
    if (!in.flag()) {
      return in.flag() ? of(Heartbeat.read(in, run)) : of(SignedHead.read(in));
    }
    Sections sections = in.optional(run::read);
    Page page = Page.read(in, sections);
    ByteReader.require(
        sections == null || !page.header().isLegacy(), "an old page has no sections");
    return of(page, sections);
  }

  private void write(ByteWriter out, SectionsRun run) {
    out.flag(page != null);
    if (page != null) {
      out.optional(sections, run::write);
      page.write(out, sections);
    } else if (sections != null) {
      out.flag(true);
      new Heartbeat(signed, sections).write(out, run);
    } else {
      out.flag(false);
      signed.write(out);
    }
  }
}
