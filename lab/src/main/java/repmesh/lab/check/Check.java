package repmesh.lab.check;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import repmesh.lab.adversary.Trick;
import repmesh.lab.check.drive.CheckDriver;
import repmesh.lab.check.drive.FaultProfile;
import repmesh.lab.check.history.CheckHistory;
import repmesh.lab.check.history.Recorder;
import repmesh.lab.check.history.Setup;
import repmesh.lab.check.history.Setup.Mode;
import repmesh.lab.check.history.Setup.Role;
import repmesh.lab.check.judge.CheckFindings;
import repmesh.lab.check.judge.HistoryJudge;
import repmesh.lab.cluster.Api;
import repmesh.lab.cluster.Cluster;
import repmesh.lab.cluster.ClusterException;
import repmesh.lab.cluster.Faults;
import repmesh.lab.cluster.Layout;
import repmesh.lab.cluster.Member;
import repmesh.lab.reference.Promises;
import tools.jackson.databind.JsonNode;

/**
 * The ways to run a check.
 *
 * @param folder gets the history, and the output of any nodes that the check starts
 * @param rate verdicts a second at each node
 */
public record Check(Path folder, Duration length, int rate, long seed, Consumer<String> progress) {
  private static final Duration PROMISED = Duration.ofMillis(Promises.DEADLINE_MILLIS);
  private static final int TRICKS_PER_LIAR = 4;

  /**
   * What is known of a mesh that others run.
   *
   * @param patience how long fresh nodes may lag, since a cut goes unmarked for 30 s
   */
  public record Outside(CheckSpec.Terms terms, Duration patience, int mayLose) {}

  public Path history() {
    return folder.resolve("history.jsonl");
  }

  /** Starts a mesh, harms it under load, and removes it. */
  public CheckFindings run(CheckSpec trial) throws IOException {
    if (List.of(FaultProfile.MIXED, FaultProfile.OUTAGES, FaultProfile.TAILS).contains(trial.plan())
        && !Faults.canCut()) {
      throw new ClusterException(
          "these faults need nftables and the right to use it; or try --faults restarts");
    }
    int sites = Math.clamp(Math.round(1.4 * Math.sqrt(trial.nodes())), 3, trial.nodes());
    Layout layout =
        Layout.uneven(trial.nodes(), sites)
            .with("verdict_life_seconds", "" + trial.terms().life().toSeconds())
            .with("block_hold_seconds", "" + trial.terms().hold().toSeconds());
    progress.accept("Starting %d nodes in %d sites".formatted(trial.nodes(), sites));
    try (Cluster cluster = Cluster.temporary(layout)) {
      try {
        List<Role> roles = cast(cluster, trial);
        var known = new Outside(trial.terms(), PROMISED, 0);
        Setup setup =
            setup(Mode.OWNED, cluster, roles, known, trial.plan() == FaultProfile.OUTAGES);
        return drive(cluster, setup, it -> it.load(length, rate, trial.plan(), trial.faultGap()));
      } finally {
        keepOutput(cluster);
      }
    }
  }

  /** Loads a running mesh, to which others may do any harm meanwhile. */
  public CheckFindings load(Cluster cluster, Outside outside) throws IOException {
    Setup setup = setup(Mode.LOADED, cluster, allHonest(cluster), outside, false);
    return drive(cluster, setup, driver -> driver.load(length, rate, FaultProfile.NONE, length));
  }

  /** Posts nothing. */
  public CheckFindings watch(Cluster cluster, Outside outside) throws IOException {
    Setup setup = setup(Mode.WATCHED, cluster, allHonest(cluster), outside, false);
    return drive(cluster, setup, driver -> driver.watch(length));
  }

  private CheckFindings drive(Cluster cluster, Setup setup, Consumer<CheckDriver> course)
      throws IOException {
    Files.createDirectories(folder);
    progress.accept("Recording to " + history());
    try (var recorder = new Recorder(history())) {
      course.accept(new CheckDriver(cluster, setup, recorder, seed, progress));
    }
    return HistoryJudge.judge(CheckHistory.in(history()));
  }

  /** The first node stays honest, since it is the one that hostile peers pick on. */
  private List<Role> cast(Cluster cluster, CheckSpec trial) {
    var random = new Random(seed);
    var roles = new ArrayList<>(Collections.nCopies(trial.liars(), Role.LIAR));
    roles.addAll(
        Collections.nCopies(trial.nodes() < 6 ? 0 : 1 + trial.nodes() / 15, Role.CARELESS));
    roles.addAll(Collections.nCopies(trial.nodes() - roles.size() - 1, Role.HONEST));
    Collections.shuffle(roles, random);
    roles.addFirst(Role.HONEST);
    var deck = new ArrayList<>(List.of(Trick.values()));
    Collections.shuffle(deck, random);
    List<String> names = cluster.names();
    for (int node = 0; node < names.size(); node++) {
      if (roles.get(node) == Role.LIAR) {
        Collections.rotate(deck, TRICKS_PER_LIAR);
        List<Trick> tricks =
            trial.tricks().isEmpty() ? deck.subList(0, TRICKS_PER_LIAR) : trial.tricks();
        progress.accept("%s is hostile: %s".formatted(names.get(node), tricks));
        cluster.corrupt(List.of(names.get(node)), tricks);
      }
    }
    return roles;
  }

  private static List<Role> allHonest(Cluster cluster) {
    return Collections.nCopies(cluster.members().size(), Role.HONEST);
  }

  private static Setup setup(
      Mode mode, Cluster cluster, List<Role> roles, Outside known, boolean timesOutages) {
    List<Member> members = cluster.members();
    JsonNode status =
        cluster.apis().stream()
            .filter(api -> api.probe().isPresent())
            .findFirst()
            .map(api -> api.get("/v1/status"))
            .map(Api.Reply::body)
            .orElseThrow(() -> new ClusterException("no node in " + cluster.dir() + " answers"));
    return new Setup(
        mode,
        IntStream.range(0, members.size())
            .mapToObj(
                i -> new Setup.Node(members.get(i).name(), members.get(i).site(), roles.get(i)))
            .toList(),
        status.required("seats").asInt(),
        // A node shows the support at which it must block. A quorum is a point under that.
        status.required("threshold").asDouble() - Promises.BAND,
        known.terms().life().toMillis(),
        known.terms().hold().toMillis(),
        known.patience().toMillis(),
        known.mayLose(),
        timesOutages);
  }

  private void keepOutput(Cluster cluster) throws IOException {
    Files.createDirectories(folder);
    for (String name : cluster.names()) {
      Files.copy(
          cluster.folder().log(name),
          folder.resolve(name + ".log"),
          StandardCopyOption.REPLACE_EXISTING);
    }
  }
}
