package repmesh.lab.demo;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import repmesh.core.credibility.LateOutcome;
import repmesh.core.policy.PolicyChange;
import repmesh.core.policy.SignedChange;
import repmesh.lab.cluster.Api;
import repmesh.lab.cluster.Folder;
import repmesh.node.config.KeyFile;
import repmesh.node.config.PolicyFile;
import repmesh.node.config.RosterFile;

/** An abuse desk's word sinks a liar that no node has confirmed anything against. */
final class DeskScene {
  private DeskScene() {}

  static void play(Narrator narrator, Folder folder, Api liar, List<Api> honest) {
    narrator.scene("An abuse desk catches a liar afterwards");
    List<String> victims = Demo.addresses("2001:db8:de5c::", 60);
    liar.attack(victims, 1);
    narrator.say(
        "%s smears %d customers. Up to 30 days later, two people sign that they were benign."
            .formatted(liar.name(), victims.size()));
    String outcomes = benignForTheLastDay(victims, folder).format();
    narrator.showSoon(
        "one node takes the outcomes, and most seats save them",
        List.of(honest.getFirst()),
        node -> node.post("/v1/policy/changes", outcomes, null).status() == 200);
    String claim = "every node finds its signed verdicts in the logs, and takes 90% of its weight";
    narrator.await(
        claim,
        Duration.ofMinutes(1),
        honest,
        node -> Demo.credibility(node, List.of(liar)).getMax() < 0.1);
    narrator.show(claim);
  }

  private static PolicyFile benignForTheLastDay(List<String> prefixes, Folder folder) {
    var keys = folder.policySigners().stream().map(KeyFile::read).toList();
    long nowMillis = System.currentTimeMillis();
    Instant now = Instant.ofEpochMilli(nowMillis);
    String detail = PolicyChange.detailOf(false, now.minus(Duration.ofDays(1)), now);
    List<SignedChange> changes =
        prefixes.stream()
            .map(prefix ->
                new PolicyChange(
                    PolicyChange.OUTCOME,
                    prefix,
                    keys.getFirst().key(),
                    false,
                    nowMillis,
                    nowMillis + LateOutcome.LIFE_MILLIS,
                    0,
                    "",
                    detail))
            .map(SignedChange::unsigned)
            .toList();
    return new PolicyFile(RosterFile.read(folder.roster()).roster().meshId(), changes)
        .signedBy(keys.getFirst())
        .signedBy(keys.getLast());
  }
}
