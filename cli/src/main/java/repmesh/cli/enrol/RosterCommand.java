package repmesh.cli.enrol;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import repmesh.cli.client.HostNames;
import repmesh.cli.client.NodePolicy;
import repmesh.cli.client.RunningNode;
import repmesh.cli.print.Result;
import repmesh.core.log.Allowance;
import repmesh.core.log.EarlierShares;
import repmesh.core.log.entry.Prefix;
import repmesh.core.policy.PolicyKeys;
import repmesh.core.policy.SeatAddresses;
import repmesh.core.roster.Charter;
import repmesh.core.roster.EnrolmentKeys;
import repmesh.core.roster.Forced;
import repmesh.core.roster.Key;
import repmesh.core.roster.Lineage;
import repmesh.core.roster.Reporter;
import repmesh.core.roster.Roster;
import repmesh.core.roster.Roster.Applicant;
import repmesh.core.roster.SignedRoster;
import repmesh.node.config.ConfigException;
import repmesh.node.config.KeyFile;
import repmesh.node.config.RosterFile;
import repmesh.node.config.RosterRules;
import repmesh.node.crypto.Ed25519;
import tools.jackson.databind.JsonNode;

/** {@code repmesh roster}: who has a seat. Every change makes a new version, with no signatures. */
@Command(name = "roster", description = "Make, change, sign and publish the list of seats.")
public final class RosterCommand {
  private static final long POLL_MILLIS = 250;
  private static final long EFFECT_MILLIS = 5_000;
  private static final long HANDOVER_MILLIS = 20_000;

  /** What every subcommand takes. */
  @Command
  static final class Target {
    @Parameters(index = "0", paramLabel = "FILE", description = "The roster file.")
    private Path file;

    @Mixin private Result result;
  }

  /** The seat that a change is about. */
  @Command
  static final class Named {
    @Option(names = "--name", required = true, paramLabel = "NAME", description = "The seat.")
    private String name;
  }

  /** The seats that a change is about. */
  @Command
  static final class Chosen {
    @Option(names = "--name", paramLabel = "NAME", description = "A seat. Repeat for each.")
    private List<String> names = new ArrayList<>();

    @Option(names = "--site", paramLabel = "SITE", description = "Or every seat of a site.")
    private @Nullable String site;

    List<String> in(Roster roster) {
      if (site == null) {
        return names;
      }
      List<String> there =
          roster.listed().stream()
              .filter(seat -> seat.site().equals(site))
              .map(Reporter::name)
              .toList();
      if (there.isEmpty()) {
        throw new ConfigException(
            "no seat is at a site named %s; `repmesh roster show` lists them".formatted(site));
      }
      return there;
    }
  }

  /** When seats begin to count. */
  @Command
  static final class Start {
    @Option(
        names = "--counts-from",
        paramLabel = "TIME",
        description = "When it begins to count, such as 2027-03-01T09:00:00Z.")
    private @Nullable Instant from;

    @Option(
        names = "--counts-after",
        paramLabel = "SECONDS",
        description = "Or this long from now.")
    private int afterSeconds;

    long millis() {
      return from != null
          ? from.toEpochMilli()
          : System.currentTimeMillis() + afterSeconds * 1_000L;
    }

    /** A whole hour, so that seats added one by one join together. */
    static long defaultMillis() {
      return Instant.now().truncatedTo(ChronoUnit.HOURS).plus(2, ChronoUnit.HOURS).toEpochMilli();
    }
  }

  /** A seat's key. */
  @Command
  static final class Id {
    @Option(
        names = "--key",
        required = true,
        paramLabel = "ID",
        converter = KeyConverter.class,
        description = "The id of the node's new key.")
    private Key key;
  }

  /** A seat's address. */
  @Command
  static final class Place {
    @Option(
        names = "--address",
        required = true,
        paramLabel = "HOST:PORT",
        description = "Where peers reach the node. A name is resolved now, for good.")
    private String address;

    String resolved(Target target) {
      return HostNames.pin(address, target.result::warn);
    }
  }

  @Command(description = "Write the first roster of a new mesh, unsigned.")
  void create(
      @Mixin Target target,
      @Option(names = "--mesh", required = true, paramLabel = "NAME", description = "Its name.")
          String mesh,
      @Option(
              names = "--seats",
              required = true,
              paramLabel = "CSV",
              description = "The founding seats, under the header " + SeatsFile.HEADER + ".")
          Path seats,
      @Option(
              names = "--enrolment-key",
              required = true,
              paramLabel = "ID",
              converter = KeyConverter.class,
              description = "The id of a key that may sign rosters. Repeat for each.")
          List<Key> enrolmentKeys,
      @Option(
              names = "--needed",
              required = true,
              paramLabel = "K",
              description = "How many of those keys must sign each roster.")
          int needed) {
    if (Files.exists(target.file)) {
      throw new ConfigException(target.file + " exists already; remove it or choose another name");
    }
    var charter = new Charter(mesh, enrolmentKeys, needed);
    List<Applicant> founders =
        SeatsFile.read(seats).stream()
            .map(it ->
                new Applicant(
                    it.key(),
                    it.name(),
                    it.site(),
                    HostNames.pin(it.address(), target.result::warn)))
            .toList();
    write(target, unsigned(Roster.found(charter, founders)));
  }

  @Command(
      description = "Show what the roster changes, and add the signature of one enrolment key.")
  void sign(
      @Mixin Target target,
      @Option(
              names = "--with",
              required = true,
              paramLabel = "KEYFILE",
              description = "The enrolment key's file.")
          Path keyFile,
      @Mixin RosterDiff changes) {
    SignedRoster signed = RosterFile.read(target.file).signedBy(KeyFile.read(keyFile));
    write(target, signed, changes.of(target.file, signed.roster()));
  }

  @Command(
      description =
          "Replace the enrolment keys. The former ones sign first, and then the new ones.")
  void handover(
      @Mixin Target target,
      @Option(
              names = "--enrolment-key",
              required = true,
              paramLabel = "ID",
              converter = KeyConverter.class,
              description =
                  "The id of a key that signs rosters from now on. Repeat for each, also those that stay.")
          List<Key> enrolmentKeys,
      @Option(
              names = "--needed",
              required = true,
              paramLabel = "K",
              description = "How many of them must sign.")
          int needed) {
    change(target, roster -> EnrolmentKeys.handOver(roster, enrolmentKeys, needed));
  }

  @Command(
      description =
          "Add a seat. By default it counts from the whole hour that is 1 to 2 hours away.")
  void add(
      @Mixin Target target,
      @Mixin Named seat,
      @Option(names = "--site", required = true, paramLabel = "SITE", description = "Its site.")
          String site,
      @Mixin Place place,
      @Mixin Id id,
      @ArgGroup @Nullable Start start) {
    var applicant = new Applicant(id.key, seat.name, site, place.resolved(target));
    change(
        target,
        roster -> roster.add(applicant, start == null ? Start.defaultMillis() : start.millis()));
  }

  @Command(
      description = "Change when seats begin to count. By default, all those that are waiting.")
  void schedule(
      @Mixin Target target,
      @ArgGroup(multiplicity = "1") Start start,
      @ArgGroup @Nullable Chosen chosen) {
    change(
        target,
        roster -> {
          List<Reporter> moved =
              chosen == null
                  ? roster.at(System.currentTimeMillis()).listed().stream()
                      .filter(Reporter::waiting)
                      .toList()
                  : chosen.in(roster).stream().map(roster::seatNamed).toList();
          if (moved.isEmpty()) {
            throw new ConfigException("no seat is waiting; choose seats with --name or --site");
          }
          return roster.schedule(moved, start.millis());
        });
  }

  @Command(description = "Retire seats that are gone for good.")
  void retire(@Mixin Target target, @ArgGroup(multiplicity = "1") Chosen leavers) {
    change(
        target,
        roster -> {
          Roster next = roster;
          for (String name : leavers.in(roster)) {
            next = next.retire(name);
          }
          return next;
        });
  }

  @Command(description = "Give a seat a new key. It keeps its record.")
  void rotate(@Mixin Target target, @Mixin Named seat, @Mixin Id id) {
    change(target, roster -> roster.rotate(seat.name, id.key));
  }

  @Command(
      description = {
        "Let the roster take effect with no handover, after over 40%% of the seats are lost for good.",
        "Retire those seats, or give them new keys, first. Confirmed data that only they had is lost."
      })
  void force(@Mixin Target target) {
    SignedRoster before = RosterFile.read(target.file);
    if (Forced.is(before.roster()) && isShort(before)) {
      throw new ConfigException(target.file + " is forced already; sign it, and publish it");
    }
    change(target, Forced::of);
  }

  @Command(description = "Give a seat a new address.")
  void move(@Mixin Target target, @Mixin Named seat, @Mixin Place place) {
    change(target, roster -> roster.move(seat.name, place.resolved(target)));
  }

  @Command(description = "Move each seat that is listed by a host's name to that name's address.")
  void resolve(@Mixin Target target) {
    change(
        target,
        roster -> {
          List<Reporter> named = SeatAddresses.listedByHostName(roster.listed());
          if (named.isEmpty()) {
            throw new ConfigException("every seat is listed by its address already");
          }
          Roster next = roster;
          for (Reporter seat : named) {
            next = next.move(seat.name(), HostNames.pin(seat.address(), target.result::warn));
          }
          return next;
        });
  }

  @Command(
      description =
          "Set the mesh's threshold, verdict_life_seconds, block_hold_seconds, evidence_mib or log_retention_days.")
  void set(
      @Mixin Target target,
      @Parameters(
              index = "1..*",
              arity = "1..*",
              paramLabel = "NAME=VALUE",
              description = "Such as threshold=0.3. A node takes it when it next starts.")
          List<String> assignments) {
    change(target, roster -> RosterRules.set(roster, assignments));
  }

  @Command(description = "Add or take away the keys that sign the fleet's policy.")
  void policy(@Mixin Target target, @Mixin PolicyKeyOptions options) {
    change(
        target,
        roster ->
            options.applyTo(PolicyKeys.of(roster), System.currentTimeMillis()).applyTo(roster));
  }

  @Command(description = "List the seats, and say whether the roster is fit to publish.")
  void show(@Mixin Target target) {
    var report = new RosterReport(RosterFile.read(target.file));
    target.result.print(
        report.table() + report.settings() + report.budget() + report.summary(),
        report.fieldsWithSeats());
  }

  @Command(description = "Show what the roster changes, without signing it.")
  void diff(@Mixin Target target, @Mixin RosterDiff changes) {
    List<String> lines = changes.of(target.file, RosterFile.read(target.file).roster());
    target.result.print(
        lines.isEmpty() ? "It is the mesh's first roster." : String.join("\n", lines),
        Map.of("changes", lines));
  }

  @Command(description = "Hand a signed roster to a running node, which spreads it.")
  void publish(
      @Mixin Target target,
      @Mixin RunningNode node,
      // Skips the check that a roster is overdue. Off, since readers would hold authors to a
      // smaller allowance than they knew of. Use it only for a roster that the mesh already has.
      // Not measured; no journal entry.
      @Option(
              names = "--again",
              description = "The mesh has it already, and this node has missed it.")
          boolean again,
      // Takes a stolen policy key out without waiting for a renewal. Off, since allowed networks
      // can then be blocked. Use it when the voided entries are unwanted. Not measured:
      // journal/signed-policy.md.
      @Option(
              names = "--drop-policy",
              description = "Even if its change of policy keys voids entries of the policy.")
          boolean dropPolicy)
      throws IOException, InterruptedException {
    SignedRoster signed = RosterFile.read(target.file);
    signed.check(Ed25519.verifier());
    JsonNode status = node.getJson("/v1/status");
    Roster current = RosterFile.parse(node.get("/v1/roster")).roster();
    List<Reporter> named =
        SeatAddresses.listedByHostName(SeatAddresses.atNewAddresses(signed.roster(), current));
    if (!again && !named.isEmpty()) {
      throw new ConfigException(
          "%s is listed by a host's name, which no firewall can spare; run `repmesh roster resolve %s`, and sign it again"
              .formatted(named.getFirst().name(), target.file));
    }
    String checkedTag =
        again
            ? null
            : PolicyKeyOptions.checkNothingIsLost(
                signed.roster(), current, node, dropPolicy, target.result::warn);
    if (!again
        && !status.required("state").asString().equals("syncing")
        && !SeatAddresses.atNewAddresses(signed.roster(), current).isEmpty()) {
      Set<Prefix> denied = NodePolicy.read(node, null).held().view().denied().keySet();
      SeatAddresses.checkNewOnes(signed.roster(), current, denied);
    }
    if (!again && status.required("state").asString().equals("fresh")) {
      checkNotOverdue(
          signed.roster(), current, Instant.parse(status.required("mesh_time").asString()));
    }
    if (checkedTag != null) {
      // The node can refuse only for the changes that it has got.
      NodePolicy.completeTag(node, checkedTag);
    }
    node.post(
        "/v1/roster" + (checkedTag == null ? "" : "?policy=" + checkedTag),
        RosterFile.format(signed));
    long version = signed.roster().version();
    boolean retiresKeys =
        current.listed().stream().anyMatch(it -> signed.roster().rows().get(it.number()).retired());
    JsonNode after = awaitEffect(node, retiresKeys);
    if (!Lineage.includes(RosterFile.parse(node.get("/v1/roster")).roster(), signed.roster())) {
      throw new ConfigException(
          "another roster was published at the same time, and the mesh took that one; run `repmesh roster fetch`, and make your changes again");
    }
    boolean waits = after.has("roster_waits");
    boolean isHandedOver = !waits || after.required("roster_handed_over").asBoolean();
    List<String> warnings =
        after.required("warnings").valueStream().map(JsonNode::asString).toList();
    target.result.print(
        "Version %d is %s at that node, and spreading."
                .formatted(version, waits ? "waiting" : "in force")
            + (!retiresKeys || Forced.is(signed.roster())
                ? ""
                : isHandedOver
                    ? " The keys that it retires may be stopped."
                    : " Keep the keys that it retires running until it is handed over.")
            + warnings.stream().map("%nWARNING: %s"::formatted).collect(Collectors.joining()),
        Map.of(
            "version", version, "waits", waits, "handed_over", isHandedOver, "warnings", warnings));
  }

  @Command(description = "Write the roster that is in force at a running node.")
  void fetch(@Mixin Target target, @Mixin RunningNode node)
      throws IOException, InterruptedException {
    write(target, RosterFile.parse(node.get("/v1/roster")));
    Files.deleteIfExists(RosterDiff.before(target.file));
  }

  /** The node's status, once the roster is in force or has had its time. */
  private static JsonNode awaitEffect(RunningNode node, boolean retiresKeys)
      throws IOException, InterruptedException {
    JsonNode status = node.getJson("/v1/status");
    for (long waitedMillis = 0; status.has("roster_waits"); waitedMillis += POLL_MILLIS) {
      // The operator's next step is to stop those keys, and the handover may need them.
      boolean needsThem = retiresKeys && !status.required("roster_handed_over").asBoolean();
      if (waitedMillis >= (needsThem ? HANDOVER_MILLIS : EFFECT_MILLIS)) {
        break;
      }
      Thread.sleep(POLL_MILLIS);
      status = node.getJson("/v1/status");
    }
    return status;
  }

  /** Readers hold authors to a smaller allowance soon after seats join, known to them or not. */
  private static void checkNotOverdue(Roster next, Roster current, Instant meshTime) {
    long overdueMillis = meshTime.toEpochMilli() - Allowance.MOST_BACKDATED_MILLIS;
    if (next.seatsMadeBy(overdueMillis) > current.seatsMadeBy(overdueMillis)) {
      throw new ConfigException(
          "its new seats were to count from a time that is well past; give them another with `repmesh roster schedule`, or use --again if the mesh has this roster already (the mesh's time is "
              + meshTime.truncatedTo(ChronoUnit.SECONDS)
              + ")");
    }
  }

  private static void change(Target target, UnaryOperator<Roster> change) {
    SignedRoster before = RosterFile.read(target.file);
    Roster draft = change.apply(before.roster());
    SignedRoster next =
        unsigned(
            isShort(before)
                ? EarlierShares.carry(Lineage.carry(draft, before.roster()), before.roster())
                : EarlierShares.begin(Lineage.begin(draft, before.roster()), before.roster()));
    if (!isShort(before)) {
      RosterFile.write(RosterDiff.before(target.file), before);
    }
    if (Forced.is(before.roster()) && isShort(before)) {
      target.result.warn("this change undoes `repmesh roster force`, which must come last");
    }
    write(target, next, ForcedRoster.warning(next.roster()));
  }

  private static boolean isShort(SignedRoster signed) {
    return signed.approvals().size() < EnrolmentKeys.of(signed.roster()).present().needed();
  }

  /** The core takes any addresses, but no mesh works with these. */
  private static SignedRoster unsigned(Roster roster) {
    var names = new HashMap<String, String>();
    for (Reporter seat : roster.listed()) {
      String other = names.put(seat.address(), seat.name());
      if (other != null) {
        throw new ConfigException(
            "%s and %s are both at %s; give each its own address"
                .formatted(other, seat.name(), seat.address()));
      }
      if (seat.address().matches("(0\\.0\\.0\\.0|\\[::]):.*|.*:0")) {
        throw new ConfigException(
            "%s cannot be dialled at %s; give the address at which its peers reach it"
                .formatted(seat.name(), seat.address()));
      }
    }
    return SignedRoster.unsigned(roster);
  }

  private static void write(Target target, SignedRoster signed) {
    write(target, signed, List.of());
  }

  private static void write(Target target, SignedRoster signed, List<String> changes) {
    RosterFile.write(target.file, signed);
    var report = new RosterReport(signed);
    Map<String, Object> fields = report.fields();
    if (!changes.isEmpty()) {
      fields.put("changes", changes);
    }
    String next =
        ".%nNext, with an enrolment key that has not signed: repmesh roster sign %s --with KEYFILE"
            .formatted(target.file);
    target.result.print(
        changes.stream().map("%s%n"::formatted).collect(Collectors.joining())
            + report.summary()
            + (isShort(signed) ? next : ""),
        fields);
  }
}
