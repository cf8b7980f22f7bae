package repmesh.core.log;

import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.bytes.Hash;

/** The end of a log: the number of its last page, and the hash of that page's header. */
public record Head(long number, Hash hash) {
  /** Of a log with no page, and of one whose author cannot tell where it ends. */
  public static final Head NONE = new Head(0, Hash.NONE);

  public static Head read(ByteReader in) {
    long number = in.number();
    ByteReader.require(number < PageHeader.LIMIT, "a page's number is below 2^48");
    return number == 0 ? NONE : new Head(number, Hash.read(in));
  }

  /** Mostly a head is compared with itself, and then its hash need not be fetched. */
  @Override
  public boolean equals(@Nullable Object other) {
    return this == other
        || (other instanceof Head it && number == it.number && hash.equals(it.hash));
  }

  @Override
  public int hashCode() {
    return 31 * Long.hashCode(number) + hash.hashCode();
  }

  public void write(ByteWriter out) {
    out.number(number);
    if (number > 0) {
      hash.write(out);
    }
  }
}
