package repmesh.core.log.entry;

import it.unimi.dsi.fastutil.HashCommon;
import java.net.Inet6Address;
import java.util.ArrayList;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.bytes.MalformedException;
import repmesh.core.table.Salt;
import repmesh.core.table.Salted;

/**
 * An IPv4 or IPv6 network with no host bits set. The address is left-aligned, so an IPv4 one is the
 * top half of {@code high}.
 */
public record Prefix(boolean v6, long high, long low, int length)
    implements Comparable<Prefix>, Salted {
  private static final Pattern V6 = Pattern.compile("[0-9a-fA-F:.]{2,45}");

  /** The first prefix of each {@link #shape}. */
  private static final Prefix[] SHAPES =
      IntStream.rangeClosed(0, 33 + 128)
          .mapToObj(shape -> new Prefix(shape > 32, 0, 0, shape > 32 ? shape - 33 : shape))
          .toArray(Prefix[]::new);

  public Prefix {
    ByteReader.require(length >= 0 && length <= (v6 ? 128 : 32), "the length is out of range");
    ByteReader.require(
        (high & ~mask(length)) == 0 && (low & ~mask(length - 64)) == 0, "host bits are set");
  }

  public static Prefix v4(int address, int length) {
    return new Prefix(false, (long) address << 32, 0, length);
  }

  /** Parses a prefix that a verdict may name, or throws {@link MalformedException}. */
  public static Prefix parse(String text) {
    Prefix prefix = parseAnyLength(text);
    ByteReader.require(
        prefix.isReportable(),
        prefix.v6 ? "an IPv6 prefix is /32 to /128" : "an IPv4 prefix is /16 to /32");
    return prefix;
  }

  /** As {@link #parse}, but an address by itself is the longest prefix. */
  public static Prefix parseOrAddress(String text) {
    return parse(withLength(text));
  }

  /** As {@link #parseAnyLength}, but an address by itself is the longest prefix. */
  public static Prefix parseAnyLengthOrAddress(String text) {
    return parseAnyLength(withLength(text));
  }

  /** Parses a network of any width, as in an allowlist. */
  public static Prefix parseAnyLength(String text) {
    int slash = text.indexOf('/');
    int length = smallNumber(text, slash + 1, text.length());
    ByteReader.require(
        slash > 0 && length >= 0, "a prefix is written address/length, such as 198.51.100.0/24");
    String address = text.substring(0, slash);
    return address.contains(":") ? parseV6(address, length) : parseV4(address, length);
  }

  private static String withLength(String text) {
    if (text.contains("/")) {
      return text;
    }
    // A dual-stack server logs an IPv4 client so.
    boolean isMapped =
        text.regionMatches(true, 0, "::ffff:", 0, 7)
            && text.lastIndexOf(':') == 6
            && text.contains(".");
    return isMapped ? text.substring(7) + "/32" : text + (text.contains(":") ? "/128" : "/32");
  }

  public boolean isReportable() {
    return length >= (v6 ? 32 : 16);
  }

  /** Whether all of {@code other} lies within this. */
  public boolean contains(Prefix other) {
    return v6 == other.v6
        && length <= other.length
        && (other.high & mask(length)) == high
        && (other.low & mask(length - 64)) == low;
  }

  public boolean overlaps(Prefix other) {
    return contains(other) || other.contains(this);
  }

  /** The prefix around this that is one bit shorter. */
  public Prefix wider() {
    return widenedTo(length - 1);
  }

  /** The prefix around this that has only so many bits. */
  public Prefix widenedTo(int bits) {
    return new Prefix(v6, high & mask(bits), low & mask(bits - 64), bits);
  }

  /** Reads a prefix that a verdict may name. */
  public static Prefix read(ByteReader in) {
    Prefix shape = ofShape(in.u8());
    int bytes = Math.ceilDiv(shape.length, Byte.SIZE);
    long high = in.leftAligned(Math.min(bytes, Long.BYTES));
    return shape.at(high, bytes > Long.BYTES ? in.leftAligned(bytes - Long.BYTES) : 0);
  }

  /** The prefix of this shape at an address that a peer gave. */
  Prefix at(long high, long low) {
    // No client can post or ask for one, and a firewall might take it for the IPv4 prefix.
    ByteReader.require(high != 0 || low >>> 32 != 0xffff, "the prefix is IPv4-mapped");
    return new Prefix(v6, high, low, length);
  }

  /** The first prefix with that {@link #shape}, if a verdict may name one. */
  static Prefix ofShape(int shape) {
    ByteReader.require(shape < SHAPES.length, "the length is out of range");
    Prefix prefix = SHAPES[shape];
    ByteReader.require(prefix.isReportable(), "the prefix is too wide");

    return prefix;
  }

  public static Prefix ofShape(int shape, long high, long low) {
    return new Prefix(SHAPES[shape].v6, high, low, SHAPES[shape].length);
  }

  /** The family and the length, in one byte. */
  public int shape() {
    return v6 ? length + 33 : length;
  }

  public void write(ByteWriter out) {
    out.u8(shape());
    for (int bit = 0; bit < length; bit += 8) {
      out.u8((int) ((bit < 64 ? high : low) >>> (56 - bit % 64)));
    }
  }

  @Override
  public long hash(Salt salt) {
    return salt.mix(high, low) + length;
  }

  /**
   * A record's own hash would leave the low bits the same for every /24. Anyone can make this one
   * collide, so it is only for tests and tools: a node's tables are salted.
   */
  @Override
  public int hashCode() {
    return (int) HashCommon.mix(HashCommon.mix(high + length) + low);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Prefix that
        && high == that.high
        && low == that.low
        && length == that.length
        && v6 == that.v6;
  }

  @Override
  public int compareTo(Prefix other) {
    int order = Boolean.compare(v6, other.v6);
    order = order != 0 ? order : Long.compareUnsigned(high, other.high);
    order = order != 0 ? order : Long.compareUnsigned(low, other.low);
    return order != 0 ? order : Integer.compare(length, other.length);
  }

  /** The usual form; for IPv6, that of RFC 5952. */
  @Override
  public String toString() {
    if (v6) {
      return v6Address() + "/" + length;
    }
    return (high >>> 56)
        + "."
        + (high >>> 48 & 0xff)
        + "."
        + (high >>> 40 & 0xff)
        + "."
        + (high >>> 32 & 0xff)
        + "/"
        + length;
  }

  private String v6Address() {
    var groups = new ArrayList<String>();
    int zerosEnd = 0;
    int zeros = 0;
    for (int i = 0, run = 0; i < 8; i++) {
      long group = (i < 4 ? high : low) >>> (48 - i % 4 * 16) & 0xffff;
      groups.add(Long.toHexString(group));
      run = group == 0 ? run + 1 : 0;
      if (run > zeros) {
        zeros = run;
        zerosEnd = i + 1;
      }
    }
    return zeros < 2
        ? String.join(":", groups)
        : String.join(":", groups.subList(0, zerosEnd - zeros))
            + "::"
            + String.join(":", groups.subList(zerosEnd, 8));
  }

  private static Prefix parseV4(String text, int length) {
    int address = 0;
    for (int i = 0, from = 0; i < 4; i++) {
      int end = i < 3 ? text.indexOf('.', from) : text.length();
      int octet = smallNumber(text, from, end);
      ByteReader.require(octet >= 0 && octet <= 255, "not an IP address");
      address = address << 8 | octet;
      from = end + 1;
    }
    return v4(address, length);
  }

  /** One to three digits with no leading zero, or else -1. A pattern is several times slower. */
  private static int smallNumber(String text, int from, int end) {
    if (end <= from || end - from > 3 || (end - from > 1 && text.charAt(from) == '0')) {
      return -1;
    }
    int number = 0;
    for (int i = from; i < end; i++) {
      int digit = text.charAt(i) - '0';
      if (digit < 0 || digit > 9) {
        return -1;
      }
      number = 10 * number + digit;
    }
    return number;
  }

  private static Prefix parseV6(String text, int length) {
    ByteReader.require(V6.matcher(text).matches(), "not an IP address");
    byte[] address;
    try {
      address = Inet6Address.ofLiteral(text).getAddress();
    } catch (IllegalArgumentException _) {
      throw new MalformedException("not an IP address");
    }
    ByteReader.require(address.length == 16, "write an IPv4-mapped address as IPv4");
    var in = new ByteReader(address);
    return new Prefix(true, in.fixed64(), in.fixed64(), length);
  }

  private static long mask(int bits) {
    return bits <= 0 ? 0 : -1L << (64 - Math.min(bits, 64));
  }
}
