package repmesh.node.enforce.device;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import repmesh.core.log.entry.Prefix;

final class BlackholesTest {
  private final Random random = new Random(1);

  @Test
  void everyRouteWithinABlockIsReportedAndOnlyBlocksHaveABlackhole() {
    var blackholes = new Blackholes();
    Set<Prefix> blocks = new HashSet<>();
    Set<Prefix> routes = new HashSet<>();
    Set<Prefix> reported = new HashSet<>();
    Set<Prefix> announced = new HashSet<>();
    for (int step = 0; step < 3_000; step++) {
      Prefix prefix = somePrefix();
      int draw = random.nextInt(12);
      if (draw == 0) {
        blocks.add(prefix);
        blackholes.block(prefix, step);
      } else if (draw == 1) {
        routes.add(prefix);
        blackholes.routeAnnounced(prefix, step);
      } else if (draw == 2) {
        routes.remove(prefix);
        blackholes.routeWithdrawn(prefix);
      } else {
        blocks.remove(prefix);
        blackholes.lift(prefix);
      }
      Blackholes.Update update = blackholes.takeUpdate();
      update.withdrawn().forEach(announced::remove);
      announced.addAll(update.announced());
      update.replaced().forEach(announced::remove);
      reported.removeIf(route -> !isWithin(blocks, route));
      reported.addAll(blackholes.takeLongerRoutes());

      assertThat(announced).isEqualTo(blocks);
      assertThat(routes).filteredOn(route -> isWithin(blocks, route)).allMatch(reported::contains);
      assertThat(reported).allMatch(route -> isWithin(blocks, route));
    }
  }

  @Test
  void aBlackholeMakesRoomFirstUnlessItsPiecesReplaceIt() {
    Prefix evicted = Prefix.parse("45.0.0.0/24");
    Prefix whole = Prefix.parse("45.0.1.0/24");
    Prefix piece = Prefix.parse("45.0.1.0/25");
    var blackholes = new Blackholes();
    blackholes.block(piece, 0);
    List.of(evicted, whole).forEach(blackholes::lift);
    assertThat(blackholes.takeUpdate())
        .isEqualTo(new Blackholes.Update(List.of(evicted), List.of(piece), List.of(whole)));
  }

  @Test
  void anUpdateIsReadBackAndADamagedOneOnlyEverHasABadLength() {
    List<Prefix> sent = List.of(Prefix.parse("2001:db8::/33"), Prefix.parse("2001:db8::7/128"));
    var read = new ArrayList<Prefix>();
    BgpInput.update(body(Bgp.announce(1, true, sent)), read::add, read::remove);
    assertThat(read).isEqualTo(sent);
    BgpInput.update(body(Bgp.withdraw(true, sent)), read::add, read::remove);
    assertThat(read).isEmpty();

    int refused = 0;
    for (int i = 0; i < 20_000; i++) {
      byte[] message = Bgp.announce(1, true, sent);
      message[random.nextInt(message.length)] = (byte) random.nextInt();
      try {
        BgpInput.update(body(message), _ -> {}, _ -> {});
      } catch (IndexOutOfBoundsException _) {
        refused++;
      }
    }
    assertThat(refused).isPositive();
  }

  private static ByteBuf body(byte[] message) {
    return Unpooled.wrappedBuffer(message).skipBytes(Bgp.HEADER_BYTES);
  }

  /** From few enough that they nest, on both sides of the longest that is packed. */
  private Prefix somePrefix() {
    int address = 0xc633_0000 | (random.nextInt() & 0x8181);
    int length = List.of(16, 17, 23, 24, 25, 32).get(random.nextInt(6));
    return random.nextBoolean()
        ? Prefix.v4(address, 32).widenedTo(length)
        : new Prefix(true, (long) address << 16, 0, 48).widenedTo(length + 16);
  }

  private static boolean isWithin(Set<Prefix> blocks, Prefix prefix) {
    return blocks.stream().anyMatch(block -> block.contains(prefix));
  }
}
