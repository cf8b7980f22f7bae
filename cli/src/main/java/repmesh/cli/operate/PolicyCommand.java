package repmesh.cli.operate;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import repmesh.cli.client.NodePolicy;
import repmesh.cli.client.RunningNode;
import repmesh.cli.print.Result;
import repmesh.core.log.entry.Prefix;
import repmesh.core.policy.HeldPolicy;
import repmesh.core.policy.PolicyChange;
import repmesh.core.policy.PolicyKeys;
import repmesh.core.policy.PolicyView;
import repmesh.core.policy.SignedChange;
import repmesh.core.roster.Verifier;
import repmesh.node.config.ConfigException;
import repmesh.node.config.KeyFile;
import repmesh.node.config.NetworkList;
import repmesh.node.config.PolicyFile;
import repmesh.node.crypto.Ed25519;
import repmesh.sensor.detect.Networks;
import tools.jackson.databind.JsonNode;

/** {@code repmesh policy}: what every node allows and denies, whatever the mesh has found. */
@Command(
    name = "policy",
    subcommands = {
      PauseCommand.class,
      LiftCommand.class,
      PromoteCommand.class,
      OutcomeCommand.class
    },
    description =
        "Allow, deny, pause or lift blocks at every node, with the fleet's signed policy.",
    footerHeading = "%nExamples:%n",
    footer = {
      "  repmesh policy allow 198.51.100.64/26 --for 8h --note 'ticket 4711' --with on-call.key",
      "  repmesh policy deny 203.0.113.0/24 --for 7d --with alice.key --draft deny.json",
      "  repmesh policy sign deny.json --with bob.key",
      "  repmesh policy publish deny.json",
      "  repmesh policy pause --for 30m --with on-call.key",
      "  repmesh policy list"
    })
public final class PolicyCommand {
  private static final String SEVERAL =
      "Give more keys with --with, or write a --draft FILE for others to sign.";

  /** Who signs, and where the change goes. */
  @Command
  static final class Signing {
    @Spec(Spec.Target.MIXEE)
    private CommandSpec command;

    @Option(
        names = "--with",
        paramLabel = "KEYFILE",
        description =
            "A policy key. Repeat for each, the author's first. Default with --cluster: its keys.")
    private List<Path> keyFiles = new ArrayList<>();

    @Option(
        names = "--draft",
        paramLabel = "FILE",
        description = "Publish nothing, and write the change for others to sign.")
    private @Nullable Path draft;

    boolean isAlone() {
      return keyFiles.size() == 1 && draft == null;
    }

    PolicyDrafting begin(RunningNode node, @Nullable Prefix prefix)
        throws IOException, InterruptedException {
      node.preferFresh();
      List<Path> files = keyFiles(node);
      return PolicyDrafting.withKeyFiles(NodePolicy.read(node, prefix), files);
    }

    /** For changes that are worked out from the whole policy. */
    PolicyDrafting beginComplete(RunningNode node) throws IOException, InterruptedException {
      node.preferFresh();
      List<Path> files = keyFiles(node);
      return PolicyDrafting.withKeyFiles(NodePolicy.readComplete(node), files);
    }

    private List<Path> keyFiles(RunningNode node) {
      return keyFiles.isEmpty()
          ? node.localCluster()
              .orElseThrow(() -> misuse("Name your policy key: --with KEYFILE."))
              .folder()
              .policySigners()
          : keyFiles;
    }

    void needSeveralFor(String what) {
      if (isAlone()) {
        throw misuse("One key alone cannot %s. %s".formatted(what, SEVERAL));
      }
    }

    void finish(PolicyDrafting drafting, PolicyChange change, RunningNode node, Result result)
        throws IOException, InterruptedException {
      PolicyReport.endings(List.of(change), drafting.policy(), drafting.keys())
          .forEach(result::warn);
      finish(drafting.sign(List.of(change)), node, result);
    }

    void finish(PolicyFile file, RunningNode node, Result result)
        throws IOException, InterruptedException {
      if (draft == null) {
        send(file, false, node, result);
      } else if (Files.exists(draft)) {
        throw new ConfigException(draft + " exists already; remove it or choose another name");
      } else {
        save(file, draft, result);
      }
    }

    /** Ends the pauses or the promotion. One key alone ends only its own. */
    void end(String kind, String note, RunningNode node, Result result)
        throws IOException, InterruptedException {
      PolicyDrafting drafting = begin(node, null);
      List<PolicyView.InForce> inForce = drafting.policy().view().interventions().ofKind(kind);
      if (inForce.isEmpty()) {
        throw new ConfigException(
            "no %s is in force; see `repmesh policy list`"
                .formatted(kind.replace("promote", "promotion")));
      }
      if (inForce.stream().noneMatch(it -> drafting.isOwnAlone(it.change()))) {
        needSeveralFor("end what others have signed");
      }
      finish(drafting, drafting.removal(kind, isAlone(), note), node, result);
    }

    ParameterException misuse(String advice) {
      return new ParameterException(command.commandLine(), advice);
    }
  }

  /** What a change is about. */
  @Command
  static final class About {
    @Parameters(
        paramLabel = "PREFIX",
        converter = AllowCommand.Network.class,
        description = "A network or an address.")
    private Prefix prefix;

    @Option(
        names = "--note",
        converter = NoteConverter.class,
        paramLabel = "TEXT",
        description = "Why.")
    private String note = "";
  }

  /** How long an entry lasts. */
  @Command
  static final class Expiry {
    @Option(
        names = "--for",
        paramLabel = "DURATION",
        converter = DurationConverter.class,
        description =
            "Such as 45s, 2h or 7d. Default: a day with one key, and for good with several.")
    private @Nullable Duration duration;
  }

  @Command(
      description = "Keep a network from being blocked at any node. One key can, for up to a day.")
  void allow(
      @Mixin About about,
      @Mixin Expiry expiry,
      @Mixin Signing signing,
      @Mixin RunningNode node,
      @Mixin Result result)
      throws IOException, InterruptedException {
    if (expiry.duration != null && expiry.duration.toMillis() > PolicyChange.DAY_MILLIS) {
      signing.needSeveralFor("allow for more than a day");
    }
    PolicyDrafting drafting = signing.begin(node, about.prefix);
    PolicyChange change =
        drafting.change(
            PolicyChange.ALLOW, about.prefix, signing.isAlone(), expiry.duration, about.note);
    signing.finish(drafting, change, node, result);
  }

  @Command(description = "Block a network at every node. It takes several keys.")
  void deny(
      @Mixin About about,
      @Mixin Expiry expiry,
      @Mixin Signing signing,
      @Mixin RunningNode node,
      @Mixin Result result)
      throws IOException, InterruptedException {
    signing.needSeveralFor("deny");
    PolicyDrafting drafting = signing.begin(node, about.prefix);
    drafting.checkHoldsNoSeat(List.of(about.prefix));
    if (Networks.PRIVATE.stream().anyMatch(about.prefix::overlaps)) {
      result.warn(about.prefix + " has private addresses, which are other machines at each site");
    }
    PolicyChange change =
        drafting.change(PolicyChange.DENY, about.prefix, false, expiry.duration, about.note);
    signing.finish(drafting, change, node, result);
  }

  @Command(description = "End the entries of exactly that network. One key ends only its own.")
  void remove(
      @Mixin About about, @Mixin Signing signing, @Mixin RunningNode node, @Mixin Result result)
      throws IOException, InterruptedException {

    PolicyDrafting drafting = signing.begin(node, about.prefix);
    // What a roster has just voided is no longer among the changes, but can still be in force.
    if (drafting.held().isEmpty()
        && node.getJson("/v1/policy")
            .required("entries")
            .valueStream()
            .noneMatch(it -> it.required("prefix").asString().equals(about.prefix.toString()))) {
      throw new ConfigException(
          "the policy has no entry for %s; name it as `repmesh policy list` does"
              .formatted(about.prefix));
    }
    if (!drafting.hasAllowedAlone()) {
      signing.needSeveralFor("remove what others have signed");
    }
    PolicyChange change =
        drafting.change(PolicyChange.REMOVE, about.prefix, signing.isAlone(), null, about.note);
    signing.finish(drafting, change, node, result);
  }

  @Command(
      description =
          "Sign again all that several keys have signed, so that it outlasts a change of keys.")
  void renew(
      @Option(
              names = "--except-signed-by",
              paramLabel = "NAME",
              description = "Leave out all that this stolen key has signed. Repeat for each.")
          @Nullable List<String> stolen,
      @Mixin Signing signing,
      @Mixin RunningNode node,
      @Mixin Result result)
      throws IOException, InterruptedException {
    signing.needSeveralFor("renew the policy");
    PolicyDrafting drafting = signing.beginComplete(node);
    List<PolicyChange> renewals = drafting.renewals(stolen == null ? List.of() : stolen);
    if (renewals.isEmpty()) {
      result.print("There is nothing to renew.", Map.of("changes", renewals));
    } else {
      signing.finish(drafting.sign(renewals), node, result);
    }
  }

  @Command(
      description = {
        "After a power failure, let the running nodes write again although too few seats answer. It takes several keys.",
        "You state that none of them was put back from a snapshot. One that was may fork its log."
      })
  void vouch(
      @Option(
              names = "--site",
              paramLabel = "SITE",
              description = "Only that site's. Default: all.")
          @Nullable String site,
      @Mixin Signing signing,
      @Mixin RunningNode node,
      @Mixin Result result)
      throws IOException, InterruptedException {
    signing.needSeveralFor("vouch for disks");
    PolicyDrafting drafting = signing.begin(node, null);
    signing.finish(drafting.sign(List.of(drafting.vouch(site))), node, result);
  }

  @Command(
      name = "import",
      description = "Deny or allow what a list names, and end what it no longer does.")
  void importList(
      @Parameters(paramLabel = "FILE", description = "A network or an address on each line.")
          Path file,
      @Option(
              names = "--list",
              paramLabel = "NAME",
              description =
                  "The same at each import of this list. Default with --allow: the file's name.")
          @Nullable String list,
      @Option(names = "--allow", description = "It is a list of partners. Default: a blocklist.")
          boolean allows,
      @Option(
              names = "--for",
              paramLabel = "DURATION",
              converter = DurationConverter.class,
              description = "Such as 7d. Each import starts it again. Default: for good.")
          @Nullable Duration duration,
      // Ends a whole list at once. Off, since a failed download leaves an empty file too. Use it to
      // give a list up. Not measured; no journal entry.
      @Option(
              names = "--allow-empty",
              description = "Take an empty file, which ends all of the list.")
          boolean allowEmpty,
      @Mixin Signing signing,
      @Mixin RunningNode node,
      @Mixin Result result)
      throws IOException, InterruptedException {
    signing.needSeveralFor("import a list");
    if (list == null && !allows) {
      throw signing.misuse("Name the list: --list NAME.");
    }
    String name = list != null ? list : String.valueOf(file.getFileName());
    if (!name.matches("[\\w.-]{1,64}")) {
      throw signing.misuse("--list is a short name of letters, digits, dots and dashes.");
    }
    List<Prefix> networks = NetworkList.read("list", file);
    if (networks.isEmpty() && !allowEmpty) {
      throw new ConfigException(
          file + " names no network. If its download did not fail, add --allow-empty");
    }
    PolicyDrafting drafting = signing.beginComplete(node);
    List<PolicyChange> changes =
        new ListImport(name, allows, duration, drafting, result::warn).changesTo(networks);
    if (changes.isEmpty()) {
      result.print("There is nothing to change.", Map.of("changes", changes));
    } else {
      signing.finish(drafting.sign(changes), node, result);
    }
  }

  @Command(description = "Show what a draft would change. It needs no node.")
  void show(
      @Parameters(paramLabel = "FILE", description = "A draft.") Path draft, @Mixin Result result) {
    PolicyFile file = checked(draft);
    PolicyReport.cautions(file).forEach(result::warn);
    result.print(PolicyReport.table(file), Map.of("changes", PolicyReport.json(file)));
  }

  @Command(description = "Add a signature to a draft. It needs no node.")
  void sign(
      @Parameters(paramLabel = "FILE", description = "A draft.") Path draft,
      @Option(
              names = "--with",
              required = true,
              paramLabel = "KEYFILE",
              description = "Your policy key.")
          Path keyFile,
      @Mixin Result result) {
    PolicyFile file = checked(draft);
    PolicyReport.cautions(file).forEach(result::warn);
    save(file.signedBy(KeyFile.read(keyFile)), draft, result);
  }

  @Command(description = "Hand a signed draft to any node. Returns once it is durable.")
  void publish(
      @Parameters(paramLabel = "FILE", description = "A draft.") Path draft,
      // Rescues the policy after `roster publish --drop-policy`. Off, since entries that were
      // removed meanwhile return too. Not measured: journal/policy-renewals.md.
      @Option(
              names = "--revive",
              description = "Even a renewal whose entries a roster has voided since.")
          boolean mayRevive,
      @Mixin RunningNode node,
      @Mixin Result result)
      throws IOException, InterruptedException {
    PolicyFile file = checked(draft);
    node.preferFresh();
    NodePolicy known = NodePolicy.read(node, null);
    HeldPolicy held = known.held();
    PolicyFile timely = withoutReplaced(file, held, result);
    if (!mayRevive
        && timely.changes().stream()
            .anyMatch(it -> held.isRevivedBy(it.change(), known.roster().version()))) {
      throw new ConfigException(
          "a roster has voided the entries that this draft renews, and any removals of them; nothing has changed."
              + " To bring them all back as they were at the draft, give --revive, and then repeat those removals");
    }
    PolicyReport.endings(
            timely.changes().stream().map(SignedChange::change).toList(),
            held,
            PolicyKeys.of(known.roster()))
        .forEach(result::warn);
    PolicyReport.cautions(timely).forEach(result::warn);
    send(timely, mayRevive, node, result);
  }

  @Command(description = "Show the entries that are in force.")
  void list(@Mixin RunningNode node, @Mixin Result result)
      throws IOException, InterruptedException {
    node.preferFresh();
    JsonNode policy = node.getJson("/v1/policy");
    result.print(PolicyReport.entries(policy), policy);
  }

  @Command(
      description = "Show the outcomes of the last 30 days, who gave them, and what they judged.")
  void outcomes(@Mixin RunningNode node, @Mixin Result result)
      throws IOException, InterruptedException {
    node.preferFresh();
    JsonNode outcomes = node.getJson("/v1/outcomes");
    result.print(OutcomeCommand.table(outcomes), outcomes);
  }

  /** A later change of one network keeps out only that part of a draft. */
  private static PolicyFile withoutReplaced(PolicyFile file, HeldPolicy held, Result result) {
    Predicate<SignedChange> isLate =
        it -> !it.change().isRenewal() && held.hasReplaced(it.change());
    if (file.changes().stream().allMatch(isLate)) {
      return file;
    }
    file.changes().stream()
        .filter(isLate)
        .map(it -> it.change().subject())
        .forEach(it -> result.warn(it + " is left as it is, since it has a later change"));
    return new PolicyFile(file.mesh(), file.changes().stream().filter(isLate.negate()).toList());
  }

  private static PolicyFile checked(Path draft) {
    PolicyFile file = PolicyFile.read(draft);
    Verifier verifier = Ed25519.verifier();
    if (file.changes().isEmpty()) {
      throw new ConfigException(draft + ": it holds no change");
    }
    if (!file.changes().stream().allMatch(it -> it.isAuthentic(file.mesh(), verifier))) {
      throw new ConfigException(draft + ": it was edited after it was signed; ask for a new draft");
    }
    return file;
  }

  private static void save(PolicyFile file, Path draft, Result result) {
    file.write(draft);
    result.print(
        PolicyReport.table(file)
            + "%nNot in force yet. Each other signer runs: repmesh policy sign %s --with KEYFILE%nThen: repmesh policy publish %<s"
                .formatted(draft),
        Map.of("draft", draft.toString(), "changes", PolicyReport.json(file)));
  }

  private static void send(PolicyFile file, boolean mayRevive, RunningNode node, Result result)
      throws IOException, InterruptedException {
    JsonNode before = node.getJson("/v1/policy");
    int seats =
        new PolicyPublication(
                file.changes(),
                batch -> {
                  String body = new PolicyFile(file.mesh(), batch).format();
                  String answer =
                      node.post("/v1/policy/changes" + (mayRevive ? "?revive=true" : ""), body);
                  return node.client().parse(answer).required("seats").asInt();
                })
            .run();
    JsonNode after = node.getJson("/v1/policy");
    var warnings = new ArrayList<>(PolicyReport.reversals(file, before, after));
    warnings.addAll(PolicyReport.warnings(file, after));
    warnings.addAll(OutcomeCommand.warnings(file, node));
    result.print(
        PolicyReport.table(file)
            + "%nIn force, and saved by %d seats so far.".formatted(seats)
            + warnings.stream().map("%nWARNING: %s"::formatted).collect(Collectors.joining()),
        Map.of("changes", PolicyReport.json(file), "seats", seats, "warnings", warnings));
  }
}
