package repmesh.node.enforce;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.decision.state.Allowlist;
import repmesh.core.decision.state.State;
import repmesh.core.log.entry.Prefix;
import repmesh.node.config.Enforcing;

final class SelectionTest {
  private static final Prefix A = Prefix.parse("10.0.1.0/24");
  private static final Prefix B = Prefix.parse("10.0.2.0/24");
  private static final Prefix C = Prefix.parse("10.0.3.0/24");

  @Test
  void underACapABlockOutranksALocalDecisionAndThenSupportCounts() {
    var selection = new Selection(1, List.of());
    selection.decide(A, State.LOCAL);
    selection.weigh(A, 90);
    selection.decide(B, State.BLOCK);
    selection.decide(C, State.BLOCK);
    assertThat(selection.pieces()).containsExactly(B);

    selection.weigh(C, 30);
    assertThat(selection.pieces()).containsExactly(C);
    assertThat(selection.leftOut()).isEqualTo(2);
  }

  @Test
  void aRouteThatBecomesABlockOfItsOwnHasANewOrigin() {
    var selection = new Selection(Enforcing.NO_CAP, List.of());
    selection.decide(Prefix.parse("10.0.0.0/16"), State.BLOCK);
    selection.addRoutes(List.of(A));
    assertThat(selection.takeOfNewOrigin()).isEmpty();
    for (State state : List.of(State.DENIED, State.NONE)) {
      selection.decide(A, state);
      assertThat(selection.takeOfNewOrigin()).containsExactly(A);
    }
  }

  @Test
  void aPieceStaysWhileAnotherBlockWantsIt() {
    Prefix half = Prefix.parse("10.0.1.128/25");
    var selection = new Selection(Enforcing.NO_CAP, List.of());
    selection.allow(new Allowlist(List.of(Prefix.parse("10.0.1.0/25"))));
    selection.decide(A, State.BLOCK);
    selection.decide(half, State.BLOCK);
    selection.decide(A, State.NONE);
    assertThat(selection.pieces()).containsExactly(half);
  }

  @Test
  void whatIsInheritedAndThenDecidedIsNeverTakenBack() {
    var selection = new Selection(Enforcing.NO_CAP, List.of(A, B));
    selection.decide(A, State.BLOCK);
    selection.decide(B, State.LOCAL);
    selection.decide(B, State.NONE);
    assertThat(selection.takeDifference().isEmpty()).isTrue();

    selection.disinherit();
    assertThat(selection.takeDifference())
        .isEqualTo(new Selection.Difference(List.of(), List.of(B)));
  }

  @Test
  void anInheritedDenyKeepsItsPlaceUnderAFullCap() {
    var selection = new Selection(1, List.of(A));
    selection.decide(A, State.DENIED);
    selection.decide(B, State.BLOCK);
    selection.weigh(B, 30);
    assertThat(selection.pieces()).containsExactly(A);
  }

  @Test
  void anInheritedPieceAndItsBlockTakeRoomOnce() {
    Prefix half = Prefix.parse("10.0.1.128/25");
    var selection = new Selection(2, List.of(half, B));
    selection.allow(new Allowlist(List.of(Prefix.parse("10.0.1.0/25"))));
    selection.decide(A, State.BLOCK);
    selection.weigh(A, 30);
    assertThat(selection.pieces()).containsOnly(half, B);
  }

  @Test
  void aBlockWhosePiecesDoNotFitEvictsNothing() {
    var selection = new Selection(3, List.of());
    List.of(A, B, C).forEach(prefix -> selection.decide(prefix, State.BLOCK));
    selection.allow(new Allowlist(List.of(Prefix.parse("10.0.2.0/27"))));
    assertThat(selection.pieces()).containsOnly(A, C);
  }

  @Test
  void theBlackholesOfLongerRoutesCountAgainstTheCap() {
    Prefix route = Prefix.parse("10.0.1.128/25");
    var selection = new Selection(3, List.of());
    List.of(A, B, C).forEach(prefix -> selection.decide(prefix, State.BLOCK));
    selection.addRoutes(List.of(route));
    assertThat(selection.pieces()).containsOnly(A, route, B);
    assertThat(selection.leftOut()).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {Enforcing.NO_CAP, 1, 5, 20})
  void itsDifferencesAddUpToWhatSortingEverythingGives(int cap) {
    var random = new Random(cap);
    var plain = new Plain(cap);
    var selection = new Selection(cap, List.of());
    var device = new HashSet<Prefix>();
    for (int step = 0; step < 5_000; step++) {
      change(random, selection, plain);
      if (random.nextInt(3) == 0) {
        Selection.Difference difference = selection.takeDifference();
        assertThat(difference.added()).allMatch(device::add);
        assertThat(difference.removed()).allMatch(device::remove);
        assertThat(device).as("step %d", step).isEqualTo(plain.pieces());
      }
    }
  }

  private static void change(Random random, Selection selection, Plain plain) {
    Prefix prefix = draw(random);
    int choice = random.nextInt(20);
    if (choice == 0) {
      plain.allowlist = new Allowlist(List.of(prefix, draw(random)));
      selection.allow(plain.allowlist);
    } else if (choice == 19) {
      plain.routes.add(prefix);
      plain.forgetRoutes();
      selection.addRoutes(List.of(prefix));
    } else if (choice < 6) {
      int support = random.nextInt(4);
      plain.supports.computeIfPresent(prefix, (_, _) -> support);
      selection.weigh(prefix, support);
    } else {
      State state = State.values()[random.nextInt(4)];
      plain.decide(prefix, state);
      selection.decide(prefix, state);
    }
  }

  private static Prefix draw(Random random) {
    return Prefix.v4(10 << 24 | random.nextInt(32), 32).widenedTo(27 + random.nextInt(6));
  }

  private static final class Plain {
    final int cap;
    final Map<Prefix, State> inOrderOfArrival = new LinkedHashMap<>();
    final Map<Prefix, Integer> supports = new HashMap<>();
    final Set<Prefix> routes = new HashSet<>();
    Allowlist allowlist = new Allowlist(List.of());

    Plain(int cap) {
      this.cap = cap == Enforcing.NO_CAP ? Integer.MAX_VALUE : cap;
    }

    void decide(Prefix prefix, State state) {
      if (state == State.NONE) {
        inOrderOfArrival.remove(prefix);
        supports.remove(prefix);
        forgetRoutes();
      } else {
        inOrderOfArrival.put(prefix, state);
        supports.putIfAbsent(prefix, 0);
      }
    }

    void forgetRoutes() {
      routes.removeIf(route -> supports.keySet().stream().noneMatch(it -> it.contains(route)));
    }

    Set<Prefix> pieces() {
      var ranking = new ArrayList<>(inOrderOfArrival.keySet());
      ranking.sort(
          Comparator.<Prefix, State>comparing(p -> inOrderOfArrival.getOrDefault(p, State.NONE))
              .thenComparingInt(p -> supports.getOrDefault(p, 0))
              .reversed());
      var pieces = new HashSet<Prefix>();
      for (Prefix prefix : ranking) {
        var more = new HashSet<>(pieces);
        for (Prefix piece : allowlist.subtractFrom(prefix)) {
          more.add(piece);
          routes.stream().filter(piece::contains).forEach(more::add);
        }
        if (more.size() <= cap) {
          pieces = more;
        }
      }
      return Set.copyOf(pieces);
    }
  }
}
