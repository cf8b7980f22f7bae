package repmesh.core.gossip;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.bytes.Hash;
import repmesh.core.bytes.MalformedException;
import repmesh.core.log.Head;
import repmesh.core.log.Page;
import repmesh.core.log.Sections;
import repmesh.core.log.SectionsRun;
import repmesh.core.log.SignedHead;
import repmesh.core.roster.Directory;
import repmesh.core.roster.Reporter;
import repmesh.core.roster.RunKey;
import repmesh.core.roster.RunSigner;
import repmesh.core.roster.Verifier;

/**
 * A heartbeat and any page of it, as a witness relays them: without the run key, and without the
 * bytes that the signature carries.
 *
 * @param number of the page, or 0 for a heartbeat alone, whose signature carries its head
 * @param rest of the page's {@linkplain Page#body body}
 */
@SuppressWarnings("ArrayRecordComponent") // It is never compared.
public record CompactItem(
    int reporter, long stampMillis, long number, Sections sections, byte[] signature, byte[] rest) {
  /** It opens only if the signature carries what it should. */
  public static CompactItem of(SignedHead signed, @Nullable Page page, Sections sections) {
    byte[] body = page == null ? new byte[0] : Page.body(page.header(), page.content());
    return new CompactItem(
        signed.reporter(),
        signed.stampMillis(),
        page == null ? 0 : page.number(),
        sections,
        signed.signature(),
        Arrays.copyOfRange(body, Math.min(body.length, RunSigner.CARRIED_BYTES), body.length));
  }

  /** The item, checked, or null. That may be no forgery: it could be under another run key. */
  public @Nullable Item open(RunKey key, Directory directory, Hash mesh, Verifier verifier) {
    Reporter author = directory.find(reporter);
    return author == null ? null : open(key, verifier.openerOf(author.key(), mesh, key), mesh);
  }

  @Nullable Item open(RunKey key, Verifier.Opener opener, Hash mesh) {
    Verifier.Opened opened = opener.open(signature);
    if (opened == null) {
      return null;
    }
    try {
      Item item = itemOf(opened.carried(), key);
      return opened.signs(item.signed().message(mesh)) ? item : null;
    } catch (MalformedException _) {
      return null;
    }
  }

  private Item itemOf(byte[] carried, RunKey key) {
    if (number == 0) {
      return new Item(signed(Head.read(new ByteReader(carried)), key), null, sections);
    }
    byte[] body = Arrays.copyOf(carried, carried.length + rest.length);
    System.arraycopy(rest, 0, body, carried.length, rest.length);
    Page page = Page.readBody(new ByteReader(body), header -> signed(header.head(), key));
    ByteReader.require(
        page.reporter() == reporter && page.stampMillis() == stampMillis && page.number() == number,
        "another page");
    return Item.of(page, sections);
  }

  private SignedHead signed(Head head, RunKey key) {
    return new SignedHead(reporter, stampMillis, head, sections.hash(), key, signature);
  }

  int wireBytes() {
    return RunSigner.BYTES + rest.length + sections.bytes().length;
  }

  /** Stamps are written as their age at the newest. */
  static List<CompactItem> readAll(ByteReader in, int most) {
    long newestMillis = in.number();
    var run = new SectionsRun();
    return in.list(
        most,
        _ -> {
          int reporter = Reporter.readNumber(in);
          long stampMillis = newestMillis - in.number();
          ByteReader.require(stampMillis >= 0, "a stamp is not negative");
          return new CompactItem(
              reporter,
              stampMillis,
              in.number(),
              run.read(in),
              in.raw(RunSigner.BYTES),
              in.bytes());
        });
  }

  static void writeAll(List<CompactItem> items, ByteWriter out) {
    long newestMillis = items.stream().mapToLong(CompactItem::stampMillis).max().orElse(0);
    var run = new SectionsRun();
    out.number(newestMillis);
    out.list(
        items,
        (item, _) -> {
          out.number(item.reporter);
          out.number(newestMillis - item.stampMillis);
          out.number(item.number);
          run.write(item.sections, out);
          out.raw(item.signature);
          out.bytes(item.rest);
        });
  }
}
