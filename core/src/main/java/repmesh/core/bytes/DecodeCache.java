package repmesh.core.bytes;

import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Decodes what many seats say alike only once, and gives them all the same object. There is one
 * place for each hash code, so bytes that are made to collide only go unshared.
 */
public final class DecodeCache<T> {
  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  private record Known<T>(byte[] bytes, T value) {}

  private final @Nullable Known<T>[] places;
  private final Function<ByteReader, T> read;

  @SuppressWarnings({"unchecked", "rawtypes"})
  public DecodeCache(int places, Function<ByteReader, T> read) {
    this.places = new Known[places];
    this.read = read;
  }

  /** Of all that is left in the reader, which is of no use afterwards. */
  public T read(ByteReader in) {
    int place = (int) (in.hashOfRest() >>> (Integer.SIZE + 1)) % places.length;
    Known<T> known = places[place];
    if (known == null || !in.restEquals(known.bytes)) {
      byte[] bytes = in.raw(in.remaining());
      known = new Known<>(bytes, read.apply(new ByteReader(bytes)));
      places[place] = known;
    }
    return known.value;
  }
}
