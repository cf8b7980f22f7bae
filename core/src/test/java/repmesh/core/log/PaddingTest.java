package repmesh.core.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import repmesh.core.bytes.BitWriter;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.bytes.Hash;
import repmesh.core.custody.Fetcher;
import repmesh.core.custody.Witness;
import repmesh.core.gossip.Follower;
import repmesh.core.roster.Seats;
import repmesh.core.wire.Message.Held;
import repmesh.core.wire.Message.Pulled;

/** A page that says one thing in more bytes than it needs is neither followed nor stored. */
class PaddingTest {
  private static final int AUTHOR = 1;
  private static final Entry ENTRY =
      new Entry(Kind.ATTACK, Prefix.parse("198.51.100.0/24"), Category.SCAN, 80);
  private static final byte[] NEWS =
      ByteWriter.encode(new News(List.of(News.Item.of(ENTRY)), List.of())::write);

  private final Follower node = new Follower();
  private final Witness witness =
      new Witness(
          node.self,
          node.vault,
          node.recent,
          new Fetcher(node.self, node.vault, node.gossip.forkCheck()),
          node.gossip.forkCheck(),
          _ -> {},
          node.gossip.logs()::counts);

  static Stream<Named<byte[]>> paddedNews() {
    return Stream.of(
        Named.of("a long run of zeros for a gap", oneItem(3_000_000, 0)),
        Named.of("a short one", oneItem(100, 0)),
        Named.of("more bits than the age needs", oneItem(0, 31)),
        Named.of("a count with a needless byte", new byte[] {(byte) 0x80, 0, 0}),
        Named.of("a notice's time in full, where a step would do", twoNoticesInFull()));
  }

  static Stream<Named<byte[]>> paddedBodies() {
    var request = new Body.Request(new RequestKey(1, 2), 0, 1);
    var empty = new Body.Request(new RequestKey(1, 2), 0, 0);
    return Stream.of(
        Named.of("junk", new byte[100]),
        Named.of("one entry in many requests", body(Collections.nCopies(5, request))),
        Named.of("a request of no entries", body(List.of(empty))));
  }

  @Test
  void aPlainPageIsFollowedHeldAndStored() {
    offer(page(NEWS, body(List.of(new Body.Request(new RequestKey(1, 2), 0, 1)))));

    assertThat(node.gossip.logs().reached(AUTHOR)).isEqualTo(1);
    assertThat(node.sent(Held.class)).hasSize(1);
    assertThat(node.vault.highest(AUTHOR)).isEqualTo(1);
  }

  @ParameterizedTest
  @MethodSource("paddedNews")
  void paddedNewsGoesNowhere(byte[] news) {
    offer(page(news, body(List.of())));

    assertThat(node.gossip.logs().reached(AUTHOR)).isZero();
    assertThat(node.sent(Held.class)).isEmpty();
    assertThat(node.vault.highest(AUTHOR)).isZero();
  }

  @ParameterizedTest
  @MethodSource("paddedBodies")
  void aPaddedBodyIsNotStored(byte[] body) {
    offer(page(NEWS, body));

    assertThat(node.sent(Held.class)).isEmpty();
    assertThat(node.vault.highest(AUTHOR)).isZero();
  }

  private void offer(Page page) {
    witness.hold(AUTHOR, Draft.sign(page, 1, 1, node.self.roster().meshId(), Seats.signer(AUTHOR)));
    witness.keep(AUTHOR, page);
    node.disk.completeSyncs();
    node.gossip.pulled(2, new Pulled(List.of(page.bulletin()), 1));
  }

  private Page page(byte[] news, byte[] body) {
    long stamp = Follower.START_MILLIS;
    long paidUntil = Allowance.toWrite(node.self.roster(), AUTHOR).paidUntil(0, stamp, 2);
    var header =
        new Header(
            AUTHOR,
            1,
            0,
            stamp,
            paidUntil,
            paidUntil,
            1,
            1,
            Hash.NONE,
            EntryTree.hashOf(body),
            Hash.of(news));
    return new Page(
        header,
        news,
        body,
        SealedHeader.sign(header, node.self.roster().meshId(), Seats.signer(AUTHOR)).seal());
  }

  private static byte[] body(List<Body.Request> requests) {
    return ByteWriter.encode(new Body(List.of(ENTRY), requests)::write);
  }

  /** An accusation of one address, with none of its bits sent in binary. */
  private static byte[] oneItem(int address, int ageBits) {
    var out = new ByteWriter();
    out.number(1);
    var bits = new BitWriter(out);
    bits.bits(1, 1);
    bits.bits(Kind.ATTACK.ordinal(), 2);
    bits.bits(32, 8);
    bits.bits(0, 6);
    bits.bits(80, 7);
    bits.bits(0, 3);
    bits.bits(ageBits, 5);
    bits.bits(1, 1);
    bits.unary(address);
    bits.bits(0, ageBits);
    bits.finish();
    out.number(0);
    return out.toBytes();
  }

  private static byte[] twoNoticesInFull() {
    var out = new ByteWriter();
    out.number(0);
    out.number(2);
    for (int i = 0; i < 2; i++) {
      ENTRY.prefix().write(out);
      out.number(1);
      out.number(Follower.START_MILLIS);
    }
    return out.toBytes();
  }
}
