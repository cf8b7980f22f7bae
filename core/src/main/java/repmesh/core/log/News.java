package repmesh.core.log;

import java.util.List;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;

/** The part of a page that goes to every node. Its time is the page's stamp. */
public record News(List<Item> items, List<Notice> notices) {
  public static final News NONE = new News(List.of(), List.of());

  /** The most items, and the most notices, in one page. */
  public static final int MAX_ITEMS = 10_000;

  /** What the pool needs of an entry. Confidence is in hundredths. */
  public record Item(Kind kind, Prefix prefix, int confidence) {
    public static Item of(Entry entry) {
      return new Item(entry.kind(), entry.prefix(), entry.confidence());
    }

    static Item read(ByteReader in) {
      return new Item(in.oneOf(Kind.ALL), Prefix.read(in), in.upTo(Entry.CERTAIN));
    }

    void write(ByteWriter out) {
      out.u8(kind.ordinal());
      prefix.write(out);
      out.u8(confidence);
    }
  }

  public int size() {
    return items.size() + notices.size();
  }

  public static News read(ByteReader in) {
    return new News(in.list(MAX_ITEMS, Item::read), in.list(MAX_ITEMS, Notice::read));
  }

  public void write(ByteWriter out) {
    out.list(items, Item::write);
    out.list(notices, Notice::write);
  }
}
