package repmesh.core.certification;

import java.util.List;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.bytes.Hash;
import repmesh.core.log.Sections;

/**
 * What a seat says in place of a watermark while its evidence is not whole.
 *
 * @param millis all that it had found by then is certified, in what it names
 * @param silentEnds where the logs end that it no longer hears. It may hold a deciding page without
 *     knowing so, and its word is therefore of use only to a node that has all its newest pages
 */
record PartialWatermark(long millis, List<Hash> silentEnds) {
  private static final int MOST_HASHES = 3;

  static @Nullable PartialWatermark in(Sections sections) {
    return sections.get(
        Sections.Tag.PARTIAL_WATERMARK,
        in -> new PartialWatermark(in.number(), in.list(MOST_HASHES, Hash::read)));
  }

  void write(ByteWriter out) {
    out.number(millis);
    out.list(silentEnds, Hash::write);
  }
}
