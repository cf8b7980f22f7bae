package repmesh.mesh.gossip;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.mesh.log.Heartbeat;
import repmesh.mesh.log.Page;
import repmesh.mesh.log.Sections;
import repmesh.mesh.log.SignedHead;

/** What one signature covers: a page, a heartbeat, or a page with its heartbeat. */
record Item(SignedHead signed, @Nullable Page page, @Nullable Sections sections) {
  static Item of(Heartbeat heartbeat) {
    return new Item(heartbeat.signed(), null, heartbeat.sections());
  }

  static Item of(Page page) {
    return new Item(page.signed(), page, null);
  }

  int reporter() {
    return signed.reporter();
  }

  @Nullable Heartbeat heartbeat() {
    return sections == null ? null : new Heartbeat(signed, sections);
  }

  static Item read(ByteReader in) {
    Page page = in.optional(Page::read);
    return page == null
        ? of(Heartbeat.read(in))
        : new Item(page.signed(), page, in.optional(Sections::read));
  }

  void write(ByteWriter out) {
    out.optional(page, Page::write);
    if (page == null) {
      Objects.requireNonNull(heartbeat()).write(out);
    } else {
      out.optional(sections, Sections::write);
    }
  }
}
