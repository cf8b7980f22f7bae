package repmesh.core.certification;

import repmesh.core.host.Timing;
import repmesh.core.bytes.DecodeCache;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.ByteReader;
import repmesh.core.log.Heartbeat;
import repmesh.core.log.Sections;

/**
 * Reads the votes in heartbeats. Most seats name and endorse the same claims, so those share their
 * lists.
 */
final class VoteReader {
  private final DecodeCache<SharedVote> lists =
      new DecodeCache<>(256, in -> new SharedVote(Vote.readAfter(Timing.NEVER, in)));

  /** Null if it has none, or a malformed one. */
  SeatVotes.@Nullable Signed of(Heartbeat heartbeat) {
    return heartbeat.sections().get(Sections.Tag.CERTIFICATION, in -> read(heartbeat, in));
  }

  private SeatVotes.Signed read(Heartbeat heartbeat, ByteReader in) {
    long watermarkMillis = in.number();
    SharedVote shared = lists.read(in);
    return new SeatVotes.Signed(
        heartbeat,
        shared.with(watermarkMillis),
        shared,
        heartbeat.reporter(),
        heartbeat.stampMillis());
  }
}
