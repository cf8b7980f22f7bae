package repmesh.core.certification;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.DecodeCache;
import repmesh.core.host.Timing;
import repmesh.core.log.Heartbeat;
import repmesh.core.log.Sections;
import repmesh.core.roster.Reporter;

/**
 * Reads the votes in heartbeats. Most seats name and endorse the same claims, so those share their
 * lists.
 */
final class VoteReader {
  private final DecodeCache<SharedVote> lists = new DecodeCache<>(256, this::readLists);
  private final DecodeCache<SharedRef> refs =
      new DecodeCache<>(1_024, in -> new SharedRef(ClaimRef.read(in)));

  /** Null if it has none, or a malformed one. */
  SeatVotes.@Nullable Signed of(Heartbeat heartbeat) {
    return heartbeat.sections().get(Sections.Tag.CERTIFICATION, in -> read(heartbeat, in));
  }

  /** Of the seats among its signers. */
  List<SeatVotes.Signed> of(ClaimMessage.Certificate certificate) {
    return certificate.heartbeats().stream()
        .filter(heartbeat -> !Reporter.isGuest(heartbeat.reporter()))
        .map(this::of)
        .filter(Objects::nonNull)
        .toList();
  }

  private SharedVote readLists(ByteReader in) {
    var all = new ArrayList<SharedRef>();
    Vote vote =
        Vote.readAfter(
            Timing.NEVER,
            in,
            it -> {
              all.add(refs.read(ClaimRef.next(it)));
              return all.getLast().ref();
            });
    return new SharedVote(vote, all);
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
