package repmesh.lab.cluster;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import repmesh.core.log.EarlierShares;
import repmesh.core.roster.Key;
import repmesh.core.roster.Reporter;
import repmesh.core.roster.Roster;
import repmesh.core.roster.SignedRoster;
import repmesh.node.config.KeyFile;
import repmesh.node.config.RosterFile;
import tools.jackson.databind.JsonNode;

/** Adds seats to a running cluster, as its operators would. */
public final class Growth {
  /** Longer than any start, since the seats are given their real time once they are up. */
  private static final Duration UNTIL_FURTHER_NOTICE = Duration.ofDays(1);

  /** Time for a roster to spread. */
  private static final Duration NOTICE = Duration.ofSeconds(2);

  private final Cluster cluster;

  public Growth(Cluster cluster) {
    this.cluster = cluster;
  }

  /**
   * Returns once the new seats are fresh, and count if their time is at hand. They count after
   * {@code countsAfter}, or once all have caught up if that is later: those that caught up under
   * the new roster might find too few holders of the older blocks.
   */
  public List<Member> addSeats(int count, Duration countsAfter) {
    long wantedMillis = millisAfter(countsAfter);
    Api node = freshNode();
    List<Member> added = prepare(count);
    Roster before = RosterFile.parse(node.roster()).roster();
    Roster roster = before;
    long countsFromMillis = wantedMillis + UNTIL_FURTHER_NOTICE.toMillis();
    for (Member seat : added) {
      roster =
          roster.add(
              new Roster.Applicant(
                  Key.parse(seat.id()), seat.name(), seat.site(), cluster.peerAddress(seat.name())),
              countsFromMillis);
    }
    roster = EarlierShares.begin(roster, before);
    publish(roster, node);
    List<String> names = added.stream().map(Member::name).toList();
    cluster.start(names);
    cluster.awaitFresh(names);
    long soonestMillis = millisAfter(NOTICE);
    List<Reporter> waiting = names.stream().map(roster::seatNamed).toList();
    Roster scheduled = roster.schedule(waiting, Math.max(wantedMillis, soonestMillis));
    publish(EarlierShares.begin(scheduled, roster), node);
    if (wantedMillis <= soonestMillis) {
      awaitCounted(names);
    }
    cluster.awaitFresh(running());
    return cluster.members(names);
  }

  /** They are spread over the sites in turn. */
  private List<Member> prepare(int count) {
    List<String> taken = cluster.names();
    List<String> sites = cluster.members().stream().map(Member::site).distinct().toList();
    var added = new ArrayList<Member>();
    IntStream.iterate(0, i -> i + 1)
        .mapToObj(i -> "sensor-" + i)
        .filter(name -> !taken.contains(name))
        .limit(count)
        .forEachOrdered(name ->
            added.add(cluster.prepare(new Seat(name, sites.get(added.size() % sites.size())))));
    return added;
  }

  private void publish(Roster roster, Api node) {
    SignedRoster signed = SignedRoster.unsigned(roster);
    for (int i = 0; i < Folder.SIGNATURES_NEEDED; i++) {
      signed = signed.signedBy(KeyFile.read(cluster.folder().enrolmentKey(i)));
    }
    node.publish(RosterFile.format(signed));
    RosterFile.write(cluster.folder().roster(), signed);
  }

  private void awaitCounted(List<String> names) {
    for (String name : running()) {
      Api node = cluster.api(name);
      if (!Wait.until(
          RollCall.patience(names.size()),
          () -> node.reporters().valueStream().noneMatch(row -> isWaitingAmong(names, row)))) {
        throw new ClusterException(name + " does not count the new seats; see its node.log");
      }
    }
  }

  private static boolean isWaitingAmong(List<String> names, JsonNode reporter) {
    return names.contains(reporter.required("name").asString())
        && reporter.required("probation").asBoolean();
  }

  private Api freshNode() {
    return cluster.apis().stream()
        .filter(node -> node.probe().filter("fresh"::equals).isPresent())
        .findFirst()
        .orElseThrow(() ->
            new ClusterException("no node is fresh, so none is sure to have the newest roster"));
  }

  private List<String> running() {
    return cluster.apis().stream().filter(node -> node.probe().isPresent()).map(Api::name).toList();
  }

  private static long millisAfter(Duration wait) {
    return System.currentTimeMillis() + wait.toMillis();
  }
}
