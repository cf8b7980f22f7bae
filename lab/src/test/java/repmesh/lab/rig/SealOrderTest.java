package repmesh.lab.rig;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import repmesh.core.bytes.Hash;
import repmesh.core.log.Header;
import repmesh.core.log.Page;
import repmesh.core.roster.Charter;
import repmesh.core.roster.Directory;
import repmesh.core.roster.Key;
import repmesh.core.roster.Roster;

class SealOrderTest {
  private static final int SEATS = 50;

  @Test
  @SuppressWarnings("NullAway") // The node witnesses nothing of this log, so nothing is sent.
  void anAuthorsPagesAreSealedInOrderWhicheverTimerIsDueFirst() throws InterruptedException {
    var founders =
        IntStream.range(0, SEATS)
            .mapToObj(seat -> new Roster.Applicant(key(seat), "sensor-" + seat, "site", "rig"))
            .toList();
    var directory = new Directory(Roster.found(new Charter("rig", List.of(key(-1)), 1), founders));
    var cast =
        new Cast(
            directory, List.of(), Collections.nCopies(SEATS, null), 0, new Collusion(0, false, 0));
    int log = cast.simulated().filter(seat -> !cast.nodeWitnesses(seat)).findFirst().orElseThrow();
    var sealed = new LinkedBlockingQueue<Page>();
    var pulse = new Pulse();
    var numbers = new ArrayList<Long>();

    try (var thread = Executors.newSingleThreadScheduledExecutor()) {
      var wire = new Strand(thread, pulse.wireLate, pulse);
      var custody = new Custody(cast, wire, null, new Library(cast), sealed::add);
      custody.drafted(page(log, 1), 500);
      custody.drafted(page(log, 2), 0);
      numbers.add(sealed.take().header().number());
      numbers.add(sealed.take().header().number());
    }

    assertThat(numbers).containsExactly(1L, 2L);
  }

  private static Page page(int log, long number) {
    var header = new Header(log, number, 0, 0, 0, 0, 1, 0, Hash.NONE, Hash.NONE, Hash.NONE);
    return new Page(header, new byte[0], new byte[0], new byte[0]);
  }

  private static Key key(int number) {
    return new Key(ByteBuffer.allocate(Key.BYTES).putInt(number).array());
  }
}
