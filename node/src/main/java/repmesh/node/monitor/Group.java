package repmesh.node.monitor;

import java.util.List;

/**
 * How some seats stand together: those of a site, or all of them.
 *
 * @param heard how many have signed a heartbeat lately that is here
 * @param discredited how many have a credibility under 0.25
 * @param credibility their mean
 * @param lowest the least credible one's
 * @param share their part of all effective weight
 * @param heardCredibility the most support that those who are heard could give a prefix, as a share
 *     of the group's seats.
 * @param newsAgeMillis more than half have a page here that is no older, or {@link Long#MAX_VALUE}
 */
public record Group(
    int seats,
    int heard,
    int discredited,
    double credibility,
    double lowest,
    double share,
    double heardCredibility,
    long newsAgeMillis) {

  static Group of(List<Roll.Seat> seats) {
    int heard = 0;
    int discredited = 0;
    double credibility = 0;
    double lowest = 1;
    double share = 0;
    double heardCredibility = 0;
    for (Roll.Seat seat : seats) {
      var standing = seat.standing();
      heard += seat.isHeard() ? 1 : 0;
      discredited += standing.isDiscredited() ? 1 : 0;
      credibility += standing.credibility();
      lowest = Math.min(lowest, standing.credibility());
      share += standing.share();
      heardCredibility += seat.isHeard() ? standing.credibility() : 0;
    }
    int count = seats.size();
    long[] silences = seats.stream().mapToLong(Roll.Seat::silenceMillis).sorted().toArray();
    return new Group(
        count,
        heard,
        discredited,
        credibility / count,
        lowest,
        Math.min(1, share),
        heardCredibility / count,
        silences[count / 2]);
  }
}
