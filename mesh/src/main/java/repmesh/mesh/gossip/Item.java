package repmesh.mesh.gossip;

import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.roster.Directory;
import repmesh.core.roster.Reporter;
import repmesh.core.roster.Signer;
import repmesh.mesh.host.Signatures;
import repmesh.mesh.log.Head;
import repmesh.mesh.log.Heartbeat;
import repmesh.mesh.log.Page;
import repmesh.mesh.log.Sections;
import repmesh.mesh.log.SignedHead;

/**
 * What one signature covers: a page, a heartbeat, both, or only the head that they name.
 *
 * @param voucher makes a forker's page count beside its rivals
 */
record Item(
    SignedHead signed,
    @Nullable Page page,
    @Nullable Sections sections,
    @Nullable Voucher voucher) {
  /** About what a head and its signature take on the wire, and a header as much again. */
  private static final int HEAD_BYTES = 120;

  /** A seat's word that it has tallied a forker's page. The page is charged to that seat. */
  record Voucher(int spreader, byte[] signature) {
    static Voucher sign(Signatures signatures, int spreader, Head head) {
      return new Voucher(spreader, signatures.sign(Signatures.Use.RIVAL, head::write));
    }

    boolean isGenuine(Directory directory, Signatures signatures, Head head) {
      Reporter seat = directory.find(spreader);
      return seat != null
          && seat.isSeated()
          && signatures.verify(seat.key(), Signatures.Use.RIVAL, head::write, signature);
    }

    static Voucher read(ByteReader in) {
      return new Voucher(Reporter.readNumber(in), in.raw(Signer.SIGNATURE_BYTES));
    }

    void write(ByteWriter out) {
      out.number(spreader);
      out.raw(signature);
    }
  }

  static Item of(Heartbeat heartbeat) {
    return new Item(heartbeat.signed(), null, heartbeat.sections(), null);
  }

  static Item of(SignedHead head) {
    return new Item(head, null, null, null);
  }

  static Item of(Page page, @Nullable Sections sections) {
    return new Item(page.signed(), page, sections, null);
  }

  static Item rival(Page page, Voucher voucher) {
    return new Item(page.signed(), page, null, voucher);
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

  /** Whose witnesses relay it. */
  int origin() {
    return voucher == null ? reporter() : voucher.spreader;
  }

  static Item read(ByteReader in) {
    Page page = in.optional(Page::read);
    if (page == null) {
      return in.flag() ? of(Heartbeat.read(in)) : of(SignedHead.read(in));
    }
    if (in.flag()) {
      return rival(page, Voucher.read(in));
    }
    Sections sections = in.optional(Sections::read);
    ByteReader.require(
        sections == null || sections.hash().equals(page.signed().sectionsHash()),
        "the sections are not those that were signed");
    return of(page, sections);
  }

  void write(ByteWriter out) {
    out.optional(page, Page::write);
    if (page != null) {
      out.optional(voucher, Voucher::write);
      if (voucher == null) {
        out.optional(sections, Sections::write);
      }
    } else if (sections != null) {
      out.optional(new Heartbeat(signed, sections), Heartbeat::write);
    } else {
      out.flag(false);
      signed.write(out);
    }
  }
}
