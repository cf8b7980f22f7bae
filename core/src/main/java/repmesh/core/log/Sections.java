package repmesh.core.log;

import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.bytes.Hash;
import repmesh.core.bytes.MalformedException;

/**
 * What each part of a node says in its heartbeat, as tagged bytes. Unknown tags are skipped. A
 * section states all that still matters, so that only a seat's newest heartbeat need spread.
 */
public record Sections(byte[] bytes) {
  public static final Sections NONE = new Sections(new byte[0]);
  public static final int MAX_BYTES = 48 << 10;

  /** Saved certificates hold these numbers, so none is ever used again for another section. */
  public enum Tag {
    MEMBERSHIP(0),
    GOSSIP(1),
    CERTIFICATION(2),
    FINALITY(3),
    POLICY(4),
    STATUS(5),
    OUTCOMES(6),
    CEILING(11),
    CEILING_TIMES(12),
    HANDOVER(14),
    UNSETTLED_CEILING_TIMES(16);

    private final int number;

    Tag(int number) {
      this.number = number;
    }

    public int number() {
      return number;
    }
  }

  /** An empty section is left out. */
  public Sections with(Tag tag, byte[] section) {
    if (section.length == 0) {
      return this;
    }
    var out = new ByteWriter();
    out.raw(bytes);
    out.number(tag.number);
    out.bytes(section);
    return new Sections(out.toBytes());
  }

  /**
   * Reads a section, or gives null if it is missing or malformed: that is its signer's doing, and
   * not the relay's. Fields after those that {@code read} knows are skipped.
   */
  public <T> @Nullable T get(Tag tag, Function<ByteReader, T> read) {
    try {
      var in = new ByteReader(bytes);
      while (in.remaining() > 0) {
        if (in.number() == tag.number) {
          return read.apply(in.section());
        }
        in.skip(in.upTo(in.remaining()));
      }
      return null;
    } catch (MalformedException _) {
      return null;
    }
  }

  public Hash hash() {
    return Hash.of(bytes);
  }

  public static Sections read(ByteReader in) {
    return new Sections(in.raw(in.upTo(MAX_BYTES)));
  }

  public void write(ByteWriter out) {
    out.bytes(bytes);
  }
}
