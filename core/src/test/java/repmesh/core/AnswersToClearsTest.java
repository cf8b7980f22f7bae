package repmesh.core;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import repmesh.core.bytes.Hash;
import repmesh.core.custody.Fetcher;
import repmesh.core.custody.Telling;
import repmesh.core.decision.DecisionEngine;
import repmesh.core.gossip.Follower;
import repmesh.core.log.Allowance;
import repmesh.core.log.Header;
import repmesh.core.log.Kind;
import repmesh.core.log.News;
import repmesh.core.log.Prefix;
import repmesh.core.quorum.Rules;
import repmesh.core.roster.Roster;
import repmesh.core.roster.Seats;
import repmesh.core.sync.TellingRounds;
import repmesh.core.table.Salt;
import repmesh.core.telling.Cellmates;
import repmesh.core.telling.Teller;
import repmesh.core.trust.Weights;
import repmesh.core.untold.UntoldVerdicts;

/** One seat of 3,000 writes its pages while clears contest many blocks. */
class AnswersToClearsTest {
  private static final int SEATS = 3_000;
  private static final int QUORUM = 630;
  private static final int BLOCKS = 500;
  private static final Rules RULES = Rules.DEFAULT;

  private final Roster roster = Seats.roster(IntStream.range(0, 40).map(_ -> SEATS / 40).toArray());
  private final Follower node = new Follower(roster);
  private final SplittableRandom random = new SplittableRandom(1);
  private final DecisionEngine engine =
      new DecisionEngine(RULES, roster, 0, random, (_, _, _) -> {});
  private final Teller teller =
      new Teller(engine, new Cellmates(node.self, RULES, _ -> 0), RULES, SEATS, Salt.draw(random));
  private final UntoldVerdicts untold =
      new UntoldVerdicts(
          node.self,
          node.vault,
          new Fetcher(node.self, node.vault, node.gossip.forkCheck()),
          RULES.memoryMillis(),
          _ -> true,
          new EngineNeeds(node.self, RULES, engine, teller),
          new TellingRounds(node.self),
          engine,
          teller);
  private final Telling telling = untold.besides(teller);
  private final Allowance allowance = Allowance.toWrite(roster, 0);
  private Header last = Header.origin(0);

  /** Earlier contests, or its own sensor, have left it little room. */
  @Test
  void contestsDoNotUseUpTheQuotaThatVerdictsNeed() {
    engine.reweigh(
        new Weights(IntStream.range(0, SEATS).map(_ -> Weights.FULL).toArray()), nowMillis());
    engine.startTally(true, nowMillis());
    engine.setFresh(true, nowMillis());
    engine.setAnsweredUntil(new long[SEATS]);
    teller.recalledAll();
    tellOfEveryBlock(Kind.ATTACK);
    seal(News.NONE, nowMillis() + 110_000);
    node.uptimeMillis += 50;
    tellOfEveryBlock(Kind.CLEAR);
    int roomBefore = allowance.clientRoom(last, nowMillis());

    int answers = 0;
    for (int tick = 0; tick < 4_000 && answers < 2 * BLOCKS; tick++) {
      node.uptimeMillis += 50;
      engine.tick(nowMillis());
      untold.tick();
      if (node.uptimeMillis >= telling.dueMillis(node.uptimeMillis, false)) {
        int room = allowance.room(last, nowMillis());
        News news = telling.tell(List.of(), nowMillis(), node.uptimeMillis, room);
        seal(news, allowance.quota().usedUntil(last, nowMillis(), news));
        answers += news.answers().size();
        assertThat(allowance.clientRoom(last, nowMillis())).isGreaterThanOrEqualTo(roomBefore);
      }
    }

    assertThat(answers).isGreaterThanOrEqualTo(2 * BLOCKS);
  }

  private void tellOfEveryBlock(Kind kind) {
    List<News.Item> items =
        IntStream.range(0, BLOCKS)
            .mapToObj(block -> new News.Item(kind, Prefix.v4(11 << 24 | block, 32), 100))
            .toList();
    for (int seat = 1; seat <= QUORUM; seat++) {
      engine.count(seat, nowMillis(), new News(items, List.of()), nowMillis());
    }
    engine.tick(nowMillis());
  }

  private void seal(News news, long quotaUntilMillis) {
    last =
        new Header(
            0,
            last.number() + 1,
            last.stampMillis(),
            nowMillis(),
            allowance.paidUntil(last.paidUntilMillis(), nowMillis(), news.size()),
            quotaUntilMillis,
            1,
            0,
            Hash.NONE,
            Hash.NONE,
            Hash.NONE);
    telling.sealed(nowMillis(), node.uptimeMillis);
    engine.count(0, nowMillis(), news, nowMillis());
    untold.heard(last, news);
  }

  private long nowMillis() {
    return node.self.nowMillis();
  }
}
