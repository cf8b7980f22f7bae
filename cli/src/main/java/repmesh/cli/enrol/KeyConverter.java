package repmesh.cli.enrol;

import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.MalformedException;
import repmesh.core.roster.Key;
import repmesh.node.crypto.Ed25519;

/** Reads a public key that an operator typed. Most slips of the finger give no point at all. */
final class KeyConverter implements ITypeConverter<Key> {
  /** Throws {@link MalformedException}. */
  static Key parse(String id) {
    Key key = Key.parse(id);
    ByteReader.require(Ed25519.isKey(key), "that is no Ed25519 key");
    return key;
  }

  @Override
  public Key convert(String id) {
    try {
      return parse(id);
    } catch (MalformedException e) {
      throw new TypeConversionException(e.getMessage() + "; `repmesh key show FILE` prints one");
    }
  }
}
