package repmesh.core.certification;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.ByteReader;
import repmesh.core.log.Heartbeat;
import repmesh.core.log.Sections;

/**
 * Reads the votes in heartbeats. Most seats name and endorse the same claims, so those share their
 * lists. There is one place for each hash code, so votes that are made to collide only go unshared.
 */
final class VoteReader {
  private record Known(byte[] refs, SharedVote vote) {}

  private final @Nullable Known[] places = new Known[256];

  /** Null if it has none, or a malformed one. */
  SeatVotes.@Nullable Signed of(Heartbeat heartbeat) {
    return heartbeat.sections().get(Sections.Tag.CERTIFICATION, in -> read(heartbeat, in));
  }

  private SeatVotes.Signed read(Heartbeat heartbeat, ByteReader in) {
    long watermarkMillis = in.number();
    byte[] refs = in.raw(in.remaining());
    int place = Math.floorMod(HashCommon.mix(Arrays.hashCode(refs)), places.length);
    Known known = places[place];
    if (known == null || !Arrays.equals(known.refs, refs)) {
      known =
          new Known(refs, new SharedVote(Vote.readAfter(watermarkMillis, new ByteReader(refs))));
      places[place] = known;
    }
    return new SeatVotes.Signed(
        heartbeat,
        known.vote.with(watermarkMillis),
        known.vote,
        heartbeat.reporter(),
        heartbeat.stampMillis());
  }
}
