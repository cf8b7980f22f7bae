package repmesh.core.roster;

import java.util.Arrays;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.bytes.MalformedException;
import repmesh.core.table.Salt;
import repmesh.core.table.Salted;

/** An Ed25519 public key. Its hexadecimal form is a reporter's id. */
public final class Key implements Comparable<Key>, Salted {
  public static final int BYTES = 32;

  private final byte[] bytes;

  public Key(byte[] bytes) {
    ByteReader.require(bytes.length == BYTES, "a key has 32 bytes");
    this.bytes = bytes.clone();
  }

  /** Parses an id, or throws {@link MalformedException}. */
  public static Key parse(String id) {
    if (!id.matches("[0-9a-fA-F]{64}")) {
      throw new MalformedException("a key is 64 hexadecimal digits");
    }
    return new Key(HexFormat.of().parseHex(id));
  }

  public static Key read(ByteReader in) {
    return new Key(in.raw(BYTES));
  }

  public void write(ByteWriter out) {
    out.raw(bytes);
  }

  public byte[] toBytes() {
    return bytes.clone();
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Key key && Arrays.equals(bytes, key.bytes);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(bytes);
  }

  @Override
  public long hash(Salt salt) {
    var in = new ByteReader(bytes);
    long hash = 0;
    while (in.remaining() > 0) {
      hash = salt.mix(hash, in.fixed64());
    }
    return hash;
  }

  @Override
  public int compareTo(Key other) {
    return Arrays.compareUnsigned(bytes, other.bytes);
  }

  @Override
  public String toString() {
    return HexFormat.of().formatHex(bytes);
  }
}
