package repmesh.core.log.entry;

import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;

/**
 * A verdict or a confirmation, as posted.
 *
 * @param confidence in hundredths. A confirmation is {@link #CERTAIN}, and of category OTHER.
 */
public record Entry(Kind kind, Prefix prefix, Category category, int confidence) {
  public static final int CERTAIN = 100;

  public Entry {
    ByteReader.require(confidence >= 0 && confidence <= CERTAIN, "confidence is 0 to 1");
    ByteReader.require(prefix.isReportable(), "the prefix is too wide");
  }

  public static Entry confirmation(Prefix prefix, boolean attack) {
    return new Entry(
        attack ? Kind.CONFIRM_ATTACK : Kind.CONFIRM_BENIGN, prefix, Category.OTHER, CERTAIN);
  }

  public static Entry read(ByteReader in) {
    return new Entry(in.oneOf(Kind.ALL), Prefix.read(in), in.oneOf(Category.ALL), in.u8());
  }

  public void write(ByteWriter out) {
    out.u8(kind.ordinal());
    prefix.write(out);
    out.u8(category.ordinal());
    out.u8(confidence);
  }
}
