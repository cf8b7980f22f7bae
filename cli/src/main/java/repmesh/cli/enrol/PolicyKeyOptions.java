package repmesh.cli.enrol;

import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import repmesh.cli.client.NodePolicy;
import repmesh.cli.client.RunningNode;
import repmesh.core.host.Timing;
import repmesh.core.policy.HeldPolicy;
import repmesh.core.policy.PolicyKeys;
import repmesh.core.policy.SignedChange;
import repmesh.core.roster.Roster;
import repmesh.node.config.ConfigException;
import repmesh.node.crypto.Ed25519;

/** A change of the keys that sign the policy. */
@Command
final class PolicyKeyOptions {
  private static final int MOST_NAMED = 10;

  @Option(
      names = "--key",
      paramLabel = "NAME=ID",
      description = "Add a key that can allow alone, and be one of several. Repeat for each.")
  private List<String> added = new ArrayList<>();

  @Option(
      names = "--on-call-key",
      paramLabel = "NAME=ID",
      description = "Add a key that can only allow alone.")
  private List<String> addedOnCall = new ArrayList<>();

  @Option(names = "--remove", paramLabel = "NAME", description = "Take a key away.")
  private List<String> removed = new ArrayList<>();

  @Option(
      names = "--needed",
      paramLabel = "K",
      description = "How many keys are several. At first, 2.")
  private @Nullable Integer needed;

  // Frees the room that removals take. Off, since live entries end too unless they are renewed. Use
  // it when the policy is nearly full. Not measured: journal/signed-policy.md.
  @Option(
      names = "--forget",
      description =
          "Void every change so far, which frees the room of removals that are not renewed. Taking away a key that"
              + " can be one of several does that too, and so does raising --needed.")
  private boolean forget;

  // Lets an abuse desk sink a liar hours later: 60 outcomes did so in 14 s. Off, since several
  // stolen policy keys can then lower honest seats' weights too. Turn it on once those keys are
  // kept apart, and a desk looks into verdicts: journal/late-outcomes.md.
  @Option(
      names = "--outcomes",
      negatable = true,
      description =
          "Whether several keys may say how prefixes turned out, with `policy outcome`. At first, no.")
  private @Nullable Boolean outcomes;

  PolicyKeys applyTo(PolicyKeys before, long nowMillis) {
    var keys = new ArrayList<>(before.keys());
    for (String name : removed) {
      if (!keys.removeIf(key -> key.name().equals(name))) {
        throw new ConfigException(
            "no policy key is named %s; `repmesh roster show` lists them".formatted(name));
      }
    }
    added.forEach(text -> keys.add(parse(text, false)));
    addedOnCall.forEach(text -> keys.add(parse(text, true)));
    int several = needed == null ? before.needed() : needed;
    long joint = keys.stream().filter(key -> !key.onCallOnly()).count();
    if (joint > 0 && joint < several) {
      throw new ConfigException(
          "%d keys must sign, but only %d could; add more with --key".formatted(several, joint));
    }
    boolean voidsRemovals =
        several > before.needed()
            || before.keys().stream().anyMatch(key -> !key.onCallOnly() && !keys.contains(key));
    boolean movesFloor = !before.keys().isEmpty() && (forget || voidsRemovals);
    boolean takesOutcomes = outcomes == null ? before.takesOutcomes() : outcomes;
    boolean voidsOutcomes = before.takesOutcomes() && !takesOutcomes;
    return new PolicyKeys(
        keys,
        several,
        Math.max(before.floorMillis(), movesFloor ? nowMillis : 0),
        takesOutcomes,
        Math.max(before.outcomesSinceMillis(), voidsOutcomes ? nowMillis : 0));
  }

  /**
   * Throws if the roster would end entries in passing, or void a change and not what that replaced.
   * With {@code mayDrop} it warns of those, and throws only for what cannot be meant.
   *
   * @return the tag of the policy for which that holds, or null if it holds for any
   */
  static @Nullable String checkNothingIsLost(
      Roster next, Roster current, RunningNode node, boolean mayDrop, Consumer<String> warn)
      throws IOException, InterruptedException {
    PolicyKeys keys = PolicyKeys.of(next);
    PolicyKeys before = PolicyKeys.of(current);
    if (keys.equals(before) || next.version() <= current.version()) {
      return null;
    }
    Instant now = NodePolicy.meshTime(node);
    long datedMillis =
        Math.max(
            keys.floorMillis() > before.floorMillis() ? keys.floorMillis() : 0,
            keys.outcomesSinceMillis() > before.outcomesSinceMillis()
                ? keys.outcomesSinceMillis()
                : 0);
    if (datedMillis > now.toEpochMilli() + Timing.SPREAD_MILLIS) {
      throw new ConfigException(
          ("its change of policy keys is dated %s, and the mesh's time is %s, so it would void changes that are yet to be made."
                  + " Set the clock where `roster policy` ran, and make the roster again")
              .formatted(Instant.ofEpochMilli(datedMillis), now));
    }
    if (!keys.mayVoidChangesOf(before)) {
      return null;
    }
    // Nothing may hold up taking a stolen key away, so a stale node will do for that.
    String tag = mayDrop ? null : NodePolicy.completeTag(node, null);
    HeldPolicy held = NodePolicy.read(node, null).held();
    if (!keys.takesOutcomes()
        && held.view().outcomes().stream()
            .anyMatch(it -> it.change().placeMillis() >= keys.outcomesSinceMillis())) {
      throw new ConfigException(
          "some outcomes are dated after this roster, and could return if outcomes are turned on again."
              + " Check the clock where `roster policy` ran, and make the roster again");
    }
    List<SignedChange> renewed = mayDrop ? held.outlastingTheirSigners(keys) : List.of();
    if (!renewed.isEmpty()) {
      warn.accept(
          "renewals keep %s, which a removed key first signed; after a theft, remove those that are the thief's"
              .formatted(described(renewed)));
    }
    List<SignedChange> lost = held.lostUnder(keys);
    if (lost.isEmpty()) {
      return tag;
    }
    if (!mayDrop) {
      throw new ConfigException(
          ("this roster would void %s; first run `repmesh policy renew` with keys"
                  + " that stay and repeat what is still named here, or give --drop-policy. After a theft, renew only with --except-signed-by NAME")
              .formatted(described(lost)));
    }
    List<SignedChange> mistaken = held.lostByMistakeUnder(keys, current.version());
    if (!mistaken.isEmpty()) {
      throw new ConfigException(
          ("the last renewal came too early for this roster, which is dated %s and would void %s;"
                  + " run `repmesh policy renew` again, after a theft with --except-signed-by NAME")
              .formatted(Instant.ofEpochMilli(keys.floorMillis()), described(mistaken)));
    }
    warn.accept("this roster voids " + described(lost));
    return tag;
  }

  private static String described(List<SignedChange> changes) {
    return "%d of the policy's changes, such as %s"
        .formatted(
            changes.size(),
            changes.stream()
                .limit(MOST_NAMED)
                .map(it -> "`%s %s`".formatted(it.change().kind(), it.change().subject()))
                .collect(Collectors.joining(", ")));
  }

  private static PolicyKeys.Named parse(String text, boolean onCallOnly) {
    var named = PolicyKeys.Named.parse(text, onCallOnly);
    if (!Ed25519.isKey(named.key())) {
      throw new ConfigException(
          "the id of %s is no Ed25519 key; copy it again from `repmesh key show`"
              .formatted(named.name()));
    }
    return named;
  }
}
