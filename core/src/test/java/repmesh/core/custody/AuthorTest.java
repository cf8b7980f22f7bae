package repmesh.core.custody;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import repmesh.core.Judgement;
import repmesh.core.gossip.Follower;
import repmesh.core.log.Entry;
import repmesh.core.log.News;
import repmesh.core.log.Page;
import repmesh.core.quorum.Rules;
import repmesh.core.roster.Cells;
import repmesh.core.roster.Seats;
import repmesh.core.sync.Freshness;
import repmesh.core.sync.Probes;
import repmesh.core.sync.TellingRounds;
import repmesh.core.wire.Message.Held;
import repmesh.core.wire.Message.Tail;

class AuthorTest {
  private static final int SEATS = 3_000;

  private final Follower node = new Follower(Seats.roster(SEATS));
  private final Probes probes = new Probes(node.self);

  @Test
  void aSealOnStandInsWaitsForTheSampleThatARecoveryAsksWhicheverIsProbed() {
    List<Integer> sample = node.self.sample().seats();
    for (; node.uptimeMillis < 60_000; node.uptimeMillis += 500) {
      probes.tick();
    }
    assertThat(probes.sampledSeats().intStream().filter(sample::contains).count()).isLessThan(32);
    Author author = author();
    long incarnation = author.recovery().orElseThrow().incarnation();
    IntStream.range(0, SEATS)
        .forEach(seat -> author.tail(seat, new Tail(incarnation, 1, null, null, null)));
    author.tick();
    author.poll();
    var held = new Held(1, incarnation, 1);
    List<Integer> members = sample.stream().filter(seat -> !isWitness(seat)).toList();

    author.held(0, held);
    IntStream.range(1, SEATS)
        .filter(seat -> !isWitness(seat) && !sample.contains(seat))
        .forEach(seat -> author.held(seat, held));
    members.subList(0, 31).forEach(seat -> author.held(seat, held));
    assertThat(node.vault.has(0, 1)).isFalse();

    author.held(members.get(31), held);
    assertThat(node.vault.has(0, 1)).isTrue();
  }

  @Test
  void attemptsAreCountedForEachPageSoThatTheyNeverOverflow() {
    for (; node.uptimeMillis < 60_000; node.uptimeMillis += 500) {
      probes.tick();
    }
    Author author = author();
    long incarnation = author.recovery().orElseThrow().incarnation();
    IntStream.range(0, SEATS)
        .forEach(seat -> author.tail(seat, new Tail(incarnation, 1, null, null, null)));
    author.tick();

    for (int page = 1; page <= 2; page++, node.uptimeMillis += 1_000) {
      author.poll();
      var held = new Held(page, incarnation, 1);
      IntStream.range(0, SEATS).forEach(seat -> author.held(seat, held));

      assertThat(node.vault.has(0, page)).isTrue();
    }
  }

  private boolean isWitness(int seat) {
    Cells groups = node.self.directory().witnessGroups();
    return IntStream.range(0, groups.count()).anyMatch(cell -> groups.witness(cell, 0) == seat);
  }

  private Author author() {
    var judgement = new Judgement(node.self, Rules.DEFAULT, () -> 0, (_, _, _) -> {});
    var freshness =
        new Freshness(
            node.self,
            node.gossip,
            probes,
            new TellingRounds(node.self),
            judgement,
            judgement.decisions().lane(),
            _ -> {});
    var fetcher = new Fetcher(node.self, node.vault, node.gossip.forkCheck());
    return new Author(
        node.self, node.vault, fetcher, new OnlyHeartbeats(), freshness, probes, 600_000);
  }

  private static final class OnlyHeartbeats implements Telling {
    @Override
    public void posted(List<Entry> entries, long uptimeMillis) {}

    @Override
    public void queueing(long millis) {}

    @Override
    public boolean hasNews() {
      return false;
    }

    @Override
    public long dueMillis(long uptimeMillis, boolean hasEntries) {
      return uptimeMillis;
    }

    @Override
    public News tell(List<Entry> entries, long stampMillis, long uptimeMillis, int room) {
      return News.NONE;
    }

    @Override
    public void sealed(long stampMillis, long uptimeMillis) {}

    @Override
    public void recall(Page page, long uptimeMillis) {}

    @Override
    public void withdrawn() {}

    @Override
    public void recalledAll() {}

    @Override
    public long recallMillis() {
      return 0;
    }
  }
}
