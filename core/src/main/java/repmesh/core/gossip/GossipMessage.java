package repmesh.core.gossip;

import java.util.List;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.log.Page;
import repmesh.core.roster.Reporter;
import repmesh.core.roster.Signer;
import repmesh.core.wire.Message;
import repmesh.core.wire.MessageType;

/** The messages of gossip. A nonce ties an answer to its question. */
public sealed interface GossipMessage extends Message {
  /** The most items in a message, and so the most that are asked for at once. */
  int MAX_ITEMS = 1_024;

  /** From an author to its witnesses, or from a witness to its cell. An empty one only dials. */
  record Relay(List<Item> items, List<CompactItem> compact) implements GossipMessage {
    public static final Relay EMPTY = new Relay(List.of());

    public Relay(List<Item> items) {
      this(items, List.of());
    }

    public static Relay read(ByteReader in) {
      List<Item> items = Item.readAll(in, MAX_ITEMS);
      return new Relay(
          items,
          in.remaining() == 0 ? List.of() : CompactItem.readAll(in, MAX_ITEMS - items.size()));
    }

    @Override
    public void write(ByteWriter out) {
      Item.writeAll(items, out);
      CompactItem.writeAll(compact, out);
    }
  }

  /** Asks a witness to relay those reporters' newest heartbeats again, whole. */
  record AskRunKeys(List<Integer> reporters) implements GossipMessage {
    static AskRunKeys read(ByteReader in) {
      return new AskRunKeys(in.list(MAX_ITEMS, Reporter::readNumber));
    }

    @Override
    public void write(ByteWriter out) {
      out.list(reporters, (reporter, to) -> to.number(reporter));
    }
  }

  /**
   * Asks what the partner has got since a cursor, but for what the sums show to be here.
   *
   * @param nonce also salts the answer's fingerprints
   * @param wantsReturn whether the sender chose this partner, and asks to be swept in return
   */
  record Sweep(long nonce, long cursor, boolean wantsReturn, ItemSums sums)
      implements GossipMessage {
    public Sweep(long nonce, long cursor, boolean wantsReturn) {
      this(nonce, cursor, wantsReturn, ItemSums.NONE);
    }

    public static Sweep read(ByteReader in) {
      return new Sweep(in.fixed64(), in.number(), in.flag(), ItemSums.read(in));
    }

    @Override
    public void write(ByteWriter out) {
      out.fixed64(nonce);
      out.number(cursor);
      out.flag(wantsReturn);
      sums.write(out);
    }
  }

  /** What came since the cursor or, if that is not known any more, where every log stands. */
  record Offer(long nonce, long cursor, List<ItemRef> refs) implements GossipMessage {
    static final int MAX_REFS = 1 << 18;

    public static Offer read(ByteReader in) {
      return new Offer(in.fixed64(), in.number(), ItemRef.readAll(in, MAX_REFS));
    }

    @Override
    public void write(ByteWriter out) {
      out.fixed64(nonce);
      out.number(cursor);
      ItemRef.writeAll(out, refs);
    }
  }

  /** Asks for items. For a heartbeat, any newer one will do. */
  record Pull(List<ItemRef> refs) implements GossipMessage {
    static Pull read(ByteReader in) {
      return new Pull(ItemRef.readAll(in, MAX_ITEMS));
    }

    @Override
    public void write(ByteWriter out) {
      ItemRef.writeAll(out, refs);
    }
  }

  /** What the sender has of the first {@code answered} items. */
  record Pulled(int answered, List<Item> items) implements GossipMessage {
    public static Pulled read(ByteReader in) {
      return new Pulled(in.upTo(MAX_ITEMS), Item.readAll(in, 2 * MAX_ITEMS));
    }

    @Override
    public void write(ByteWriter out) {
      out.number(answered);
      Item.writeAll(items, out);
    }
  }

  /** Asks for the newest pages of each gap, back to a time. */
  record AskRefill(long nonce, long sinceMillis, List<PageGap> gaps) implements GossipMessage {
    static AskRefill read(ByteReader in) {
      return new AskRefill(in.fixed64(), in.number(), in.list(MAX_ITEMS, PageGap::read));
    }

    @Override
    public void write(ByteWriter out) {
      out.fixed64(nonce);
      out.number(sinceMillis);
      out.list(gaps, PageGap::write);
    }
  }

  /** Unless it is full, the holder has no more of what was asked for. */
  record Refilled(long nonce, List<Page> pages) implements GossipMessage {
    static final int FULL_BYTES = 128 << 10;

    /** What a page counts for. A run key's signature is longer than another, but no more work. */
    static int bytesOf(Page page) {
      return Item.wireBytes(page) - page.signed().signatureBytes() + Signer.SIGNATURE_BYTES;
    }

    boolean isFull() {
      return pages.stream().mapToLong(Refilled::bytesOf).sum() >= FULL_BYTES;
    }

    public static Refilled read(ByteReader in) {
      return new Refilled(in.fixed64(), in.list(MAX_ITEMS, Page::read));
    }

    @Override
    public void write(ByteWriter out) {
      out.fixed64(nonce);
      out.list(pages, Page::write);
    }
  }

  @Override
  default MessageType type() {
    return switch (this) {
      case Relay _ -> MessageType.RELAY;
      case AskRunKeys _ -> MessageType.ASK_RUN_KEYS;
      case Sweep _ -> MessageType.SWEEP;
      case Offer _ -> MessageType.OFFER;
      case Pull _ -> MessageType.PULL;
      case Pulled _ -> MessageType.PULLED;
      case AskRefill _ -> MessageType.ASK_REFILL;
      case Refilled _ -> MessageType.REFILL;
    };
  }
}
