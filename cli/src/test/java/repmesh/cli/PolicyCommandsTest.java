package repmesh.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.cli.Run.inThisProcess;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.log.entry.Prefix;
import repmesh.core.policy.HeldPolicy;
import repmesh.core.policy.PolicyChange;
import repmesh.core.policy.PolicyKeys;
import repmesh.core.policy.SignedChange;
import repmesh.core.roster.Charter;
import repmesh.core.roster.Roster;
import repmesh.core.roster.SignedRoster;
import repmesh.node.config.KeyFile;
import repmesh.node.config.PolicyFile;
import repmesh.node.config.RosterFile;
import repmesh.node.crypto.Ed25519;

/** The policy's commands, against a mock of a node whose time stands still. */
final class PolicyCommandsTest {
  private static final String NETWORK = "198.51.100.0/24";

  private final Instant now = Instant.ofEpochMilli(System.currentTimeMillis());
  private final Ed25519 alice = Ed25519.generate();
  private final Ed25519 bob = Ed25519.generate();
  private final List<PolicyKeys.Named> keys =
      List.of(
          new PolicyKeys.Named("alice", alice.key(), false),
          new PolicyKeys.Named("bob", bob.key(), false));
  private final Roster roster =
      new PolicyKeys(keys, 2, 0, true)
          .applyTo(
              Roster.found(
                  new Charter("test", List.of(alice.key()), 1),
                  List.of(seat("a", "192.0.2.1"), seat("b", "192.0.2.2"), seat("c", "localhost"))));
  private final List<SignedChange> held = new CopyOnWriteArrayList<>();
  private final List<SignedChange> posted = new CopyOnWriteArrayList<>();
  private final AtomicInteger slowPosts = new AtomicInteger();
  private volatile String published =
      RosterFile.format(SignedRoster.unsigned(roster).signedBy(alice));
  private volatile boolean isCutOff;
  private volatile String inForce = "";
  private HttpServer node;

  @TempDir Path folder;

  @BeforeEach
  void start() throws IOException {
    KeyFile.write(folder.resolve("alice"), alice);
    KeyFile.write(folder.resolve("bob"), bob);
    node = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    node.createContext("/", this::answer);
    node.start();
  }

  @AfterEach
  void stop() {
    node.stop(0);
  }

  @Test
  void nothingIsWorkedOutFromThePolicyOfANodeThatHasJustBeenCutOff() throws IOException {
    isCutOff = true;
    policy("renew").failsWith(1, "stale");
    importList("drop", List.of(NETWORK)).failsWith(1, "stale");
    publish(withFloor(now)).failsWith(1, "stale");
    publish(withFloor(now), "--drop-policy").succeeds();
  }

  @Test
  void anEntryThatMayHaveEndedStopsARenewal() throws IOException {
    inForce = "{\"prefix\":\"%s\",\"stale\":true}".formatted(NETWORK);

    policy("renew").failsWith(1, "dispute");
    publish(withFloor(now)).failsWith(1, "dispute");
  }

  @Test
  void aRenewalThatComesAfterItsRosterIsRefusedUnlessItsEntriesAreMeantToReturn() {
    hold(PolicyChange.DENY, "");
    Path draft = folder.resolve("draft.json");
    policy("renew", "--draft", draft).succeeds();
    publish(withFloor(now), "--drop-policy").succeeds();
    held.clear();

    atNode(List.of("policy", "publish", draft), List.of(), List.of()).failsWith(1, "--revive");
    assertThat(posted).isEmpty();
    atNode(List.of("policy", "publish", draft), List.of("--revive"), List.of()).succeeds();
    held.addAll(posted);
    atNode(List.of("policy", "publish", draft), List.of(), List.of()).succeeds();
  }

  @ParameterizedTest
  @ValueSource(strings = {"a b c", "a c b", "b a c", "b c a", "c a b", "c b a"})
  void listsDropANetworkThatTheyShareInAnyOrder(String order) throws IOException {
    for (String list : List.of("a", "b", "c")) {
      importList(list, List.of(NETWORK)).succeeds();
      held.addAll(posted);
    }
    for (String list : order.split(" ", -1)) {
      assertThat(denied()).as("before list %s drops it", list).contains(Prefix.parse(NETWORK));
      importList(list, List.of("203.0.113.0/24")).succeeds();
      held.addAll(posted);
    }
    assertThat(denied()).containsExactly(Prefix.parse("203.0.113.0/24"));
  }

  @Test
  void anEntryThatARosterHasVoidedCanBeRemovedWhileItIsStillInForce() {
    policy("remove", NETWORK).failsWith(1, "no entry");
    inForce =
        "{\"prefix\":\"%s\",\"kind\":\"deny\",\"author\":\"bob\",\"note\":\"\",\"until\":null}"
            .formatted(NETWORK);
    policy("remove", NETWORK).succeeds();
  }

  @ParameterizedTest
  @CsvSource({"0, first signed", "1, this roster voids"})
  void anEarlierRenewalDoesNotHideWhatAStolenKeyHasSigned(int rosterAfterMillis, String warning) {
    Ed25519 stolen = Ed25519.generate();
    var three = new ArrayList<>(keys);
    three.add(new PolicyKeys.Named("carol", stolen.key(), false));
    Roster before = new PolicyKeys(three, 2, 0, true).applyTo(roster);
    publish(before).succeeds();
    hold(PolicyChange.DENY, "");
    held.set(0, held.getFirst().signedBy(stolen, roster.meshId()));
    policy("renew").succeeds();
    held.addAll(posted);
    posted.clear();

    policy("renew", "--except-signed-by", "carol");
    assertThat(posted).isEmpty();

    Roster after =
        new PolicyKeys(keys, 2, now.toEpochMilli() + rosterAfterMillis, true).applyTo(before);
    assertThat(publish(after, "--drop-policy").succeeds().err()).contains(warning, NETWORK);
  }

  @Test
  void twoListsDropANetworkThoughNeitherImportHasSeenTheOther() throws IOException {
    for (String list : List.of("a", "b")) {
      importList(list, List.of(NETWORK)).succeeds();
      held.addAll(posted);
    }
    importList("a", List.of("203.0.113.0/24")).succeeds();
    importList("b", List.of("203.0.113.0/24")).succeeds();
    held.addAll(posted);

    assertThat(denied()).containsExactly(Prefix.parse("203.0.113.0/24"));
  }

  @Test
  void aRosterFromAFastClockIsRefusedEvenWithDropPolicy() {
    publish(withFloor(now.plusSeconds(600)), "--drop-policy").failsWith(1, "clock");
  }

  @Test
  void aChangeReplacesEarlierOnesThatItsNodeHasNotSeen() {
    hold(PolicyChange.DENY, "");
    policy("remove", NETWORK).succeeds();
    assertThat(posted.getFirst().change().replacesUpToMillis()).isEqualTo(now.toEpochMilli() - 1);
  }

  @Test
  void anImportIsSentWholeThoughNoPartIsSavedInTime() throws IOException {
    slowPosts.set(Integer.MAX_VALUE);
    importList("drop", networks(600)).failsWith(1, "0 of 600");
    assertThat(posted).hasSize(600);
  }

  @Test
  void aPartOfAnImportThatWasSlowIsSentAgain() throws IOException {
    slowPosts.set(1);
    importList("drop", networks(600)).succeeds();
    assertThat(posted).hasSize(600 + 256);
  }

  @Test
  void outcomesTakeNoRoomFromAnImport() throws IOException {
    held.addAll(networks(10_000).stream().map(this::outcome).toList());
    importList("drop", List.of(NETWORK)).succeeds();
  }

  @Test
  void turningOutcomesOffSetsAFloorWhichMustBeAfterAllOfThem() {
    Path file = folder.resolve("next.json");
    RosterFile.write(file, SignedRoster.unsigned(roster).signedBy(alice));
    inThisProcess("roster", "policy", file, "--no-outcomes").succeeds();
    assertThat(RosterFile.read(file).roster().setting("policy_outcomes_since_millis")).hasSize(1);

    held.add(outcome(NETWORK));
    publish(new PolicyKeys(keys, 2, 0, false).applyTo(roster)).failsWith(1, "could return");
  }

  @Test
  void aDraftThatWouldEndAnAllowSaysSoToItsAuthorAndToWhoeverSigns() {
    hold(PolicyChange.ALLOW, "");
    Path draft = folder.resolve("deny.json");

    assertThat(policy("deny", NETWORK, "--for", "1h", "--draft", draft).succeeds().err())
        .contains("will end the allow of 198.51.100.0/24 by alice for good");
    assertThat(inThisProcess("policy", "show", draft).succeeds().out())
        .contains("ends the allow by alice");
  }

  @Test
  void aDenyOfPrivateAddressesSaysSo() {
    assertThat(policy("deny", "10.1.0.0/24").succeeds().err()).contains("private");
  }

  @Test
  void aDenyCannotCutOffASeatThatIsListedByName() {
    policy("deny", "127.0.0.0/24").failsWith(1, "would cut off the seat c");
  }

  @Test
  void aRosterCannotMoveASeatToAHostsName() {
    publish(roster.move("a", "localhost:1")).failsWith(1, "repmesh roster resolve");
  }

  @Test
  void aRosterCannotMoveASeatIntoADeniedNetwork() {
    hold(PolicyChange.DENY, "");
    assertThat(publish(roster.move("a", "198.51.100.7:7300")).status()).as("exit status").isOne();
  }

  @Test
  void aNetworkOfTwoListsStaysDeniedUntilBothHaveDroppedIt() throws IOException {
    hold(PolicyChange.DENY, "list first");
    importList("second", List.of(NETWORK)).succeeds();
    held.addAll(posted);
    importList("first", List.of("203.0.113.0/24")).succeeds();
    held.addAll(posted);

    assertThat(denied()).contains(Prefix.parse(NETWORK));
  }

  @Test
  void aListOfPartnersIsAllowedForItsTimeAndNeverDeniedByAForgottenFlag() throws IOException {
    Path file = Files.write(folder.resolve("partners"), List.of(NETWORK, "10.1.0.0/24"));
    policy("import", file, "--allow", "--for", "1h").succeeds();
    held.addAll(posted);
    policy("import", file, "--list", "partners").failsWith(1, "with --allow");
    policy("import", file).failsWith(2, "--list");

    Files.write(file, List.of("10.1.0.0/24"));
    policy("import", file, "--allow", "--for", "2h").succeeds();
    held.addAll(posted);

    for (int minutes : List.of(0, 90, 121)) {
      long millis = now.plusSeconds(60L * minutes).toEpochMilli();
      assertThat(new HeldPolicy(held, PolicyKeys.of(roster), millis).view().allowed())
          .isEqualTo(minutes > 120 ? List.of() : List.of(Prefix.parse("10.1.0.0/24")));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "pause",
        "pause --for 2d",
        "pause --for 0s",
        "pause --for 1m --end",
        "promote --for 1h",
        "promote --min-sites 3",
        "promote --min-sites 2 --for 1h",
        "promote --min-sites 4 --for 1h",
        "promote --min-sites 3 --for 121m",
        "lift",
        "lift 10.0.0.0/8",
        "lift 10.0.0.1/24",
        "lift 10.0.0.0/24 --since 1h",
        "lift --since 2999-01-01T00:00:00Z",
        "lift --since 9999999d",
        "lift --since yesterday"
      })
  void aBadInterventionSignsNothing(String words) {
    Path draft = folder.resolve("draft.json");
    policy((Object[]) words.split(" ", -1)).failsWith(2, "repmesh");
    policy((Object[]) (words + " --draft " + draft).split(" ", -1)).failsWith(2, "repmesh");
    assertThat(posted).isEmpty();
    assertThat(draft).doesNotExist();
  }

  @Test
  void aNoteIsSignedAsTypedOrRefused() throws IOException {
    String note = "@" + Files.writeString(folder.resolve("carol"), "secret");
    policy("allow", NETWORK, "--note", note).succeeds();
    assertThat(posted.getFirst().change().note()).isEqualTo(note);

    policy("allow", NETWORK, "--note", "M" + Character.toString(0xFFFD) + "ller")
        .failsWith(2, "UTF-8");
  }

  private static Roster.Applicant seat(String name, String host) {
    return new Roster.Applicant(Ed25519.generate().key(), name, "site-" + name, host + ":7300");
  }

  private static List<String> networks(int count) {
    return IntStream.range(0, count)
        .mapToObj(i -> "11.%d.%d.0/24".formatted(i / 256, i % 256))
        .toList();
  }

  private SignedChange outcome(String network) {
    long millis = now.toEpochMilli();
    return SignedChange.unsigned(
        new PolicyChange(
            PolicyChange.OUTCOME,
            network,
            alice.key(),
            false,
            millis,
            millis + 30 * PolicyChange.DAY_MILLIS,
            0,
            "",
            PolicyChange.detailOf(true, now, now)));
  }

  private void hold(String kind, String note) {
    var change =
        new PolicyChange(
            kind,
            NETWORK,
            alice.key(),
            false,
            now.toEpochMilli() - 60_000,
            PolicyChange.FOR_GOOD,
            0,
            note,
            "");
    held.add(
        SignedChange.unsigned(change)
            .signedBy(alice, roster.meshId())
            .signedBy(bob, roster.meshId()));
  }

  private Set<Prefix> denied() {
    return new HeldPolicy(held, PolicyKeys.of(roster), now.toEpochMilli()).view().denied().keySet();
  }

  private Roster withFloor(Instant floor) {
    return new PolicyKeys(keys, 2, floor.toEpochMilli(), true).applyTo(roster);
  }

  private Run importList(String name, List<String> networks) throws IOException {
    return policy("import", Files.write(folder.resolve("list.txt"), networks), "--list", name);
  }

  private Run publish(Roster next, Object... options) {
    Path file = folder.resolve("roster.json");
    RosterFile.write(file, SignedRoster.unsigned(next).signedBy(alice));
    return atNode(List.of("roster", "publish", file), List.of(options), List.of());
  }

  private Run policy(Object... words) {
    return atNode(
        List.of("policy"),
        List.of(words),
        List.of("--with", folder.resolve("alice"), "--with", folder.resolve("bob")));
  }

  private Run atNode(List<Object> command, List<Object> words, List<Object> signing) {
    List<Object> at =
        List.of("--api", "http://127.0.0.1:" + node.getAddress().getPort(), "--token", "token");
    return inThisProcess(Stream.of(command, words, signing, at).flatMap(List::stream).toArray());
  }

  /** A node that is cut off is still fresh at first, and stale when it is asked again. */
  private void answer(HttpExchange call) throws IOException {
    String body = new String(call.getRequestBody().readAllBytes(), UTF_8);
    int status = 200;
    String answer;
    switch (call.getRequestMethod() + " " + call.getRequestURI().getPath()) {
      case "GET /v1/roster" -> answer = published;
      case "POST /v1/roster" -> {
        published = body;
        answer = body;
      }
      case "GET /v1/policy/changes" -> answer = new PolicyFile(roster.meshId(), held).format();
      case "GET /v1/policy" ->
          answer =
              "{\"stale\":%b,\"tag\":\"0\",\"complete_until\":\"%s\",\"entries\":[%s]}"
                  .formatted(
                      isCutOff && call.getRequestURI().getQuery() != null,
                      now.minusSeconds(isCutOff ? 5 : 0),
                      inForce);
      case "POST /v1/policy/changes" -> {
        posted.addAll(PolicyFile.parse(body).changes());
        status = slowPosts.getAndDecrement() > 0 ? 503 : 200;
        answer = "{\"seats\":3,\"detail\":\"It is not durable yet.\"}";
      }
      default ->
          answer = "{\"state\":\"fresh\",\"mesh_time\":\"%s\",\"warnings\":[]}".formatted(now);
    }
    byte[] bytes = answer.getBytes(UTF_8);
    call.sendResponseHeaders(status, bytes.length);
    call.getResponseBody().write(bytes);
    call.close();
  }
}
