package repmesh.sensor.listen;

import static repmesh.sensor.listen.Octets.u16;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.ByteReader;

/** The layout of some records of NetFlow v9 or IPFIX. */
final class Template {
  private static final int MAX_FIELDS = 256;
  private static final int VARIABLE = 0xffff;
  private static final int LONG_FORM = 0xff;
  private static final int ENTERPRISE_BIT = 0x8000;
  private static final int REVERSE_ENTERPRISE = 29_305;

  private final Element[] elements;
  private final char[] lengths;
  private final boolean isOptions;
  private int leastBytes;

  /** Reads on after the template's id and its first count. */
  Template(ByteBuffer in, int firstCount, boolean isIpfix, boolean isOptions) {
    this.isOptions = isOptions;
    int secondCount = isOptions ? u16(in) : 0;
    // Only here the counts are of bytes, and the scopes have numbers of their own.
    boolean isV9Options = isOptions && !isIpfix;
    int scopes = isV9Options ? firstCount / Integer.BYTES : secondCount;
    int count = isV9Options ? scopes + secondCount / Integer.BYTES : firstCount;
    ByteReader.require(count <= MAX_FIELDS, "a template has over 256 fields");
    elements = new Element[count];
    lengths = new char[count];
    for (int i = 0; i < count; i++) {
      int number = u16(in);
      lengths[i] = in.getChar();
      boolean isVendors = isIpfix && (number & ENTERPRISE_BIT) != 0;
      if (isVendors && in.getInt() == REVERSE_ENTERPRISE) {
        elements[i] = Element.of(number - ENTERPRISE_BIT, lengths[i]).reversed();
      } else {
        // Only NetFlow v9 has numbers that high which mean the same for all.
        int shared = isVendors ? 0 : number;
        elements[i] =
            i < scopes
                ? Element.ofScope(shared, lengths[i], isIpfix)
                : Element.of(shared, lengths[i]);
      }
      leastBytes += lengths[i] == VARIABLE ? 1 : lengths[i];
    }
    // So the work for a datagram is bounded by its size.
    ByteReader.require(leastBytes > count / 2, "most of a template's fields are empty");
  }

  /** Whether its records describe the exporter, and no flows. */
  boolean isOptions() {
    return isOptions;
  }

  boolean hasLayoutOf(@Nullable Template other) {
    return other != null
        && Arrays.equals(elements, other.elements)
        && Arrays.equals(lengths, other.lengths);
  }

  /** False if what is left is padding. */
  boolean hasNext(ByteBuffer in) {
    return in.remaining() >= leastBytes;
  }

  boolean readNext(ByteBuffer in, DataRecord record) {
    if (!hasNext(in)) {
      return false;
    }
    record.clear();
    for (int i = 0; i < elements.length; i++) {
      int length = lengths[i];
      if (length == VARIABLE) {
        length = Octets.u8(in);
        length = length == LONG_FORM ? u16(in) : length;
      }
      record.read(elements[i], in, length);
    }
    return true;
  }
}
