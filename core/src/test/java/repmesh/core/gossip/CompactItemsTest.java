package repmesh.core.gossip;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.bytes.Hash;
import repmesh.core.bytes.MalformedException;
import repmesh.core.host.Signatures;
import repmesh.core.host.Timing;
import repmesh.core.log.ForkProof;
import repmesh.core.log.Head;
import repmesh.core.log.Heartbeat;
import repmesh.core.log.Page;
import repmesh.core.log.Sections;
import repmesh.core.log.SignedHead;
import repmesh.core.roster.Cells;
import repmesh.core.roster.Directory;
import repmesh.core.roster.RunKey;
import repmesh.core.testing.FakeSigner;
import repmesh.core.testing.TestMesh;
import repmesh.core.testing.TestNode;
import repmesh.core.wire.MessageType;

class CompactItemsTest {
  /** Cells have three seats each. */
  private static final int SEATS = 48;

  private static final Sections SAID = Sections.NONE.with(Sections.Tag.STATUS, new byte[] {1, 2});

  private final SplittableRandom random = new SplittableRandom(1);
  private final Directory few = new Directory(new GossipMesh(3, 1, 1).roster.roster());

  @ParameterizedTest
  @ValueSource(ints = {1, 15, 100})
  void aPageOfAnyLengthComesBackWhole(int entries) {
    Page page = page(runOf(few, 0), entries);

    Item opened = open(relayed(CompactItem.of(page.signed(), page, SAID)), page.signed());

    assertThat(bytesOf(opened)).isEqualTo(bytesOf(Item.of(page, SAID)));
  }

  @Test
  void aFullPageIsShorterThanUnderItsAuthorsOwnKey() {
    Page page = page(runOf(few, 0), 60);
    var compact = List.of(CompactItem.of(page.signed(), page, SAID));

    assertThat(new GossipMessage.Relay(List.of(), compact).toFrame())
        .hasSizeLessThan(bytesOf(Item.of(page(keyOf(few, 0), 60), SAID)).length);
  }

  @Test
  void noChangeToABundleGivesAnotherItem() {
    Signatures key = runOf(few, 0);
    Page page = page(key, 40);
    SignedHead bare = Heartbeat.sign(key, 0, page.stampMillis() + 9, page.head(), SAID).signed();
    byte[] frame =
        new GossipMessage.Relay(
                List.of(),
                List.of(
                    CompactItem.of(page.signed(), page, SAID), CompactItem.of(bare, null, SAID)))
            .toFrame();
    List<byte[]> genuine =
        List.of(bytesOf(Item.of(page, SAID)), bytesOf(Item.of(new Heartbeat(bare, SAID))));
    int opened = 0;

    for (int trial = 0; trial < 20_000; trial++) {
      byte[] other =
          Arrays.copyOf(frame, frame.length + (trial % 9 == 0 ? random.nextInt(-9, 9) : 0));
      for (int left = random.nextInt(1, 4); left > 0; left--) {
        other[random.nextInt(other.length)] ^= (byte) (1 << random.nextInt(Byte.SIZE));
      }
      for (CompactItem compact : compactIn(other)) {
        Item item = open(compact, bare);
        if (item != null) {
          assertThat(genuine).contains(bytesOf(item));
          opened++;
        }
      }
    }

    assertThat(opened).isPositive();
  }

  @Test
  void twoRunKeysAreNoForkButTwoPagesUnderThemAre() {
    SignedHead first = page(runOf(few, 0), 1).signed();
    var again = new ForkProof(first, page(runOf(few, 0), 1).signed(), null);
    var rivals = new ForkProof(first, page(runOf(few, 0), 2).signed(), null);
    var withOwnKey = new ForkProof(first, page(keyOf(few, 0), 2).signed(), null);

    assertThat(again.holds(few, keyOf(few, 1))).isFalse();
    assertThat(List.of(rivals, withOwnKey))
        .map(it -> ByteReader.decode(ByteWriter.encode(it::write), ForkProof::read))
        .allMatch(it -> it.holds(few, keyOf(few, 1)));
  }

  @Test
  void anotherSeatsRunKeySignsNothing() {
    assertThat(page(runOf(few, 1), 1).signed().isGenuine(few, keyOf(few, 2))).isFalse();
  }

  @Test
  void aWitnessRelaysEachRunKeyOnce() {
    var mesh = TestMesh.ready(SEATS, 1);
    var whole = new ArrayList<Integer>();
    mesh.filter((from, to, frame) -> {
      if (to == 0 && MessageType.of(frame) == MessageType.RELAY) {
        relayOf(frame).items().stream()
            .map(Item::reporter)
            .filter(it -> it != from)
            .forEach(whole::add);
      }
      return true;
    });

    mesh.nodes().forEach(node -> node.post(null, PageSigner.accusation(1)));
    mesh.run(3_000);
    assertThat(whole).isEmpty();

    int author = relayedTo(mesh, 0);
    mesh.node(author).kill();
    mesh.node(author).start();
    mesh.run(5_000);

    assertThat(whole).contains(author).hasSizeLessThan(3);
    assertThat(mesh.node(0).core().silenceMillis(author)).isLessThan(Timing.SPREAD_MILLIS);
    assertThat(count(mesh, "forgeries")).isZero();
  }

  @Test
  void aNodeThatHasMissedAllRunKeysGetsThemFromItsWitnesses() {
    var mesh = TestMesh.ready(SEATS, 2);
    TestNode node = mesh.node(0);
    mesh.filter((_, to, frame) -> to != 0 || MessageType.of(frame) != MessageType.OFFER);

    node.kill();
    node.start();
    mesh.run(3_000);

    assertThat(node.core().status().counts()).containsKey("items_under_unknown_keys");
    assertThat(IntStream.range(1, SEATS))
        .allMatch(seat -> node.core().silenceMillis(seat) < Timing.SPREAD_MILLIS);
    assertThat(count(mesh, "forgeries")).isZero();
  }

  @Test
  void aLiarWithAKeyForEachNodeGetsNoWitnessBlamed() {
    var mesh = TestMesh.ready(SEATS, 3);
    int liar = relayedTo(mesh, 0);
    Directory directory = mesh.node(0).core().directory();
    int witness = witnessOf(mesh, 0, liar);
    Signatures forWitness = runOf(directory, liar);
    var asks = new ArrayList<Integer>();
    mesh.filter((from, to, frame) -> {
      if (from == 0 && to == witness && MessageType.of(frame) == MessageType.ASK_RUN_KEYS) {
        asks.add(to);
      }
      return from != liar && MessageType.of(frame) != MessageType.OFFER;
    });

    for (int round = 0; round < 20; round++) {
      mesh.run(100);
      long nowMillis = mesh.node(0).core().meshMillis();
      mesh.inject(liar, 0, beat(runOf(directory, liar), liar, nowMillis));
      mesh.inject(liar, witness, beat(forWitness, liar, nowMillis + 1));
    }

    assertThat(count(mesh, "items_under_unknown_keys")).isGreaterThan(10);
    assertThat(asks).hasSize(1);
    assertThat(count(mesh, "forgeries")).isZero();
  }

  @Test
  void aPageWhoseSignatureCarriesOtherBytesComesBySweep() {
    var mesh = TestMesh.ready(SEATS, 4);
    int liar = relayedTo(mesh, 0);
    Directory directory = mesh.node(0).core().directory();
    Signatures key = runOf(directory, liar);
    var log = new PageSigner(directory.roster(), liar);
    mesh.filter((from, _, _) -> from != liar);

    for (int round = 0; round < 3; round++) {
      mesh.run(500);
      Page page = log.next(mesh.node(0).core().meshMillis(), round);
      SignedHead signed = SignedHead.sign(key, liar, page.stampMillis(), page.head(), SAID.hash());
      var item = Item.of(new Page(page.header(), page.content(), signed), SAID);
      mesh.inject(liar, witnessOf(mesh, 0, liar), new GossipMessage.Relay(List.of(item)));
    }
    mesh.run(Timing.SPREAD_MILLIS);

    assertThat(mesh.node(0).core().lastPage(liar).number()).isEqualTo(3);
    assertThat(count(mesh, "items_under_unknown_keys")).isPositive();
    assertThat(count(mesh, "forgeries")).isZero();
  }

  @Test
  void aCopyIsNotCheckedAgain() {
    var mesh = TestMesh.ready(SEATS, 6);
    int author = relayedTo(mesh, 0);
    int witness = witnessOf(mesh, 0, author);
    var bundles = new ArrayList<byte[]>();
    mesh.filter((from, to, frame) ->
        from != witness
            || to != 0
            || MessageType.of(frame) != MessageType.RELAY
            || bundles.add(frame));
    mesh.node(author).post(null, PageSigner.accusation(1));
    mesh.run(2_000);
    long before = mesh.node(0).signaturesChecked();

    List.copyOf(bundles).forEach(frame -> mesh.node(0).core().receive(witness, frame));

    assertThat(bundles).flatMap(CompactItemsTest::compactIn).anyMatch(it -> it.number() == 1);
    assertThat(mesh.node(0).signaturesChecked()).isEqualTo(before);
  }

  @Test
  void aForgedCompactItemIsNotHeard() {
    var mesh = TestMesh.ready(SEATS, 5);
    int author = relayedTo(mesh, 0);
    int liar = witnessOf(mesh, 0, author);
    Directory directory = mesh.node(0).core().directory();
    Page model =
        new PageSigner(directory.roster(), author).next(mesh.node(0).core().meshMillis(), 1);
    Page page = Page.sign(runOf(directory, liar), model.header(), model.content(), SAID);

    mesh.inject(
        liar,
        0,
        new GossipMessage.Relay(List.of(), List.of(CompactItem.of(page.signed(), page, SAID))));
    mesh.run(1_000);

    assertThat(mesh.node(0).core().lastPage(author).number()).isZero();
  }

  private static GossipMessage.Relay beat(Signatures key, int seat, long stampMillis) {
    return new GossipMessage.Relay(
        List.of(Item.of(Heartbeat.sign(key, seat, stampMillis, Head.NONE, Sections.NONE))));
  }

  /** A seat that the node hears through a third. */
  private static int relayedTo(TestMesh mesh, int node) {
    return IntStream.range(0, SEATS)
        .filter(it -> it != node && !List.of(node, it).contains(witnessOf(mesh, node, it)))
        .findFirst()
        .orElseThrow();
  }

  private static int witnessOf(TestMesh mesh, int node, int author) {
    Directory directory = mesh.node(node).core().directory();
    Cells cells = directory.cells();
    return cells.witness(cells.cellOf(directory.get(node)), author);
  }

  private static long count(TestMesh mesh, String name) {
    return mesh.running().stream()
        .mapToLong(it -> it.core().status().counts().getOrDefault(name, 0L))
        .sum();
  }

  private static Signatures keyOf(Directory directory, int seat) {
    return new Signatures(
        directory.roster().meshId(), FakeSigner.numbered(seat), FakeSigner.VERIFIER);
  }

  private Signatures runOf(Directory directory, int seat) {
    Signatures own = keyOf(directory, seat);
    return own.withRunKey(own.signer().newRunSigner(random), own.signer().key());
  }

  /** The first of seat 0. */
  private Page page(Signatures key, int entries) {
    Page model =
        new PageSigner(few.roster(), 0)
            .next(TestMesh.START_MILLIS, Collections.nCopies(entries, PageSigner.accusation(0)));
    return Page.sign(key, model.header(), model.content(), SAID);
  }

  private @Nullable Item open(CompactItem compact, SignedHead under) {
    RunKey key = under.runKey();
    Hash mesh = few.roster().meshId();
    return key == null ? null : compact.open(key, few, mesh, FakeSigner.VERIFIER);
  }

  private static CompactItem relayed(CompactItem compact) {
    return compactIn(new GossipMessage.Relay(List.of(), List.of(compact)).toFrame()).getFirst();
  }

  private static List<CompactItem> compactIn(byte[] frame) {
    try {
      return relayOf(frame).compact();
    } catch (MalformedException _) {
      return List.of();
    }
  }

  private static GossipMessage.Relay relayOf(byte[] frame) {
    var in = new ByteReader(frame);
    in.skip(1);
    return GossipMessage.Relay.read(in);
  }

  private static byte[] bytesOf(@Nullable Item item) {
    return new GossipMessage.Relay(item == null ? List.of() : List.of(item)).toFrame();
  }
}
