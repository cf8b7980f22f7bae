package repmesh.node.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.MeshCore;
import repmesh.core.decision.state.State;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.node.fuzz.MemoryMesh;
import repmesh.node.seam.Core;

final class StateResendTest {
  /** More than one step announces. */
  private static final int BLOCKS = 25_000;

  private static final Set<State> STATES = Set.of(State.LOCAL);
  private static final List<Prefix> EVERYTHING = List.of(Prefix.parseAnyLength("0.0.0.0/0"));

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aStreamThatBeginsAsAWideAllowIsAnnouncedAndUndoneEqualsTheList(boolean endsAllowed) {
    var events = new Events(() -> 0);
    MeshCore core = MemoryMesh.startedNode(events::changed);
    var walks =
        new DecisionWalks(new CoreCalls(new Core(core), Runnable::run, Runnable::run), 1_000);
    for (int i = 0; i < BLOCKS; i++) {
      Prefix prefix = Prefix.v4((11 << 24) + (i << 8), 24);
      core.decisions().sensed(new Entry(Kind.ATTACK, prefix, Category.SCAN, 100), 0);
    }
    List<Prefix> last = endsAllowed ? EVERYTHING : List.of();
    core.decisions().allow(last);
    core.decisions().tick(true);

    core.decisions().allow(endsAllowed ? List.of() : EVERYTHING);
    EventStreams.Start start = StateResend.gather(walks, events, STATES).join();
    core.decisions().allow(last);
    core.decisions().tick(true);

    var told = new ArrayList<>(Objects.requireNonNull(start.resend()));
    told.addAll(Objects.requireNonNull(events.read(start.position(), Integer.MAX_VALUE)));
    var copy = new TreeSet<Prefix>();
    for (Change change : told) {
      var _ = change.to() == State.LOCAL ? copy.add(change.prefix()) : copy.remove(change.prefix());
    }
    assertThat(copy.size())
        .isEqualTo(BlockLists.gather(walks, STATES).join().pieces(State.LOCAL).size())
        .isEqualTo(endsAllowed ? 0 : BLOCKS);
  }
}
