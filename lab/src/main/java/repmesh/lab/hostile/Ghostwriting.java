package repmesh.lab.hostile;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import repmesh.core.bytes.Hash;
import repmesh.core.log.Bulletin;
import repmesh.core.log.Header;
import repmesh.core.log.Kind;
import repmesh.core.log.News;
import repmesh.core.log.Notice;
import repmesh.core.log.Page;
import repmesh.core.roster.Invitation;
import repmesh.core.wire.Message;
import repmesh.core.wire.Message.Relay;

/** Tricks with pages that no honest node would write. Most aim to split the mesh over a block. */
final class Ghostwriting {
  private Ghostwriting() {}

  /** The second branch comes so soon that the first may never spread. */
  static Tactic fork(Means means) {
    return takeOver(
        means,
        first -> {
          Ghostwriter second = Ghostwriter.ofOwnLog(means);
          show(means, first.vote(Kind.ATTACK, means.wallMillis()), victim(means));
          Page other = second.vote(Kind.CLEAR, means.wallMillis());
          means.later(means.random().nextInt(300), () -> show(means, other, means.peers()));
        });
  }

  /** No two seals are ever shown for one position, nor for two in a row. */
  static Tactic forkUnsealed(Means means) {
    return takeOver(
        means,
        first -> {
          Ghostwriter second = Ghostwriter.ofOwnLog(means);
          show(means, first.vote(Kind.ATTACK, means.wallMillis()), victim(means));
          var branch = new ArrayList<Bulletin>();
          for (int left = 3; left >= 0; left--) {
            Bulletin page = second.vote(Kind.CLEAR, means.wallMillis()).bulletin();
            branch.add(left == 0 || page.needsItsSeal() ? page : page.unsealed());
          }
          means.peers().forEach(peer -> means.send(peer, new Message.Pulled(branch, 1)));
        });
  }

  static Tactic showToOne(Means means) {
    return takeOver(
        means,
        log ->
            means.every(
                1_500,
                () -> show(means, log.vote(Kind.ATTACK, means.wallMillis()), victim(means))));
  }

  /** Around 2 s ahead, some nodes take a page at once and others make it wait. */
  static Tactic misdate(Means means) {
    long errorMillis = means.anyOf(List.of(-600_000L, -20_000L, 2_000L, 8_000L, 600_000L));
    return takeOver(
        means,
        log ->
            means.every(
                1_500,
                () -> {
                  Kind kind = means.anyOf(List.of(Kind.ATTACK, Kind.CLEAR));
                  show(means, log.vote(kind, means.wallMillis() + errorMillis), means.peers());
                }));
  }

  /** Shows votes to the victim so late that they are too old by the time anyone else sees them. */
  static Tactic lastMoment(Means means) {
    return takeOver(
        means,
        log -> {
          Page page = log.vote(Kind.ATTACK, means.wallMillis());
          means.later(
              means.pact().memoryMillis() - means.random().nextInt(400),
              () -> show(means, page, victim(means)));
        });
  }

  /** A node that knows nothing of the log yet cannot tell that this page is no part of it. */
  static Tactic skipPages(Means means) {
    means.every(
        100,
        () -> {
          var far =
              new Header(means.self(), 1L << 40, 0, 0, 0, 0, 1, 0, Hash.NONE, Hash.NONE, Hash.NONE);
          var log = new Ghostwriter(means, means.host().signer(), far);
          show(means, log.vote(Kind.ATTACK, means.wallMillis()), victim(means));
        });
    return Tactic.PASS;
  }

  static Tactic falseNotices(Means means) {
    return takeOver(
        means,
        log ->
            means.every(
                1_500,
                () -> {
                  long now = means.wallMillis();
                  var prefixes = new ArrayList<>(means.accused());
                  prefixes.add(means.innocent());
                  boolean attack = means.random().nextBoolean();

                  List<Notice> notices =
                      prefixes.stream().map(it -> new Notice(it, attack, now)).toList();
                  show(means, log.write(new News(List.of(), notices), now), means.peers());
                }));
  }

  /**
   * None of it comes to anything, unless a node counts the votes by one roster and the seats by
   * another.
   */
  static Tactic falseQuorums(Means means) {
    long backMillis = means.anyOf(List.of(0L, 0L, 3_000L, 20_000L));
    return takeOver(
        means,
        log ->
            means.every(
                1_500,
                () -> {
                  Page page = log.voteAndCall(means.wallMillis() - backMillis);
                  show(means, page, means.peers());
                }));
  }

  static Tactic flood(Means means) {
    return takeOver(
        means,
        log ->
            means.flood(() -> {
              var keep = new Message.Keep(log.write(News.NONE, means.wallMillis()));
              means.peers().forEach(peer -> means.send(peer, keep));
            }));
  }

  /** Half the mesh then takes the guest's pages as genuine, and the other half as forgeries. */
  static Tactic twinGuests(Means means) {
    means.atStrike(() -> {
      if (!means.isSeated()) {
        return;
      }
      Invitation real = means.invite(means.spareKey().key());
      Invitation twin = means.invite(means.randomKey());
      for (int peer : means.peers()) {
        var invitations = List.of(peer % 2 == 0 ? real : twin);
        means.send(peer, new Message.Papers(null, invitations, List.of()));
      }
      var log = new Ghostwriter(means, means.spareKey(), Header.origin(real.number()));
      List<Integer> believers = means.peers().stream().filter(peer -> peer % 2 == 0).toList();
      means.every(500, () -> show(means, log.write(News.NONE, means.wallMillis()), believers));
    });
    return Tactic.PASS;
  }

  /** From the strike on, the honest node inside gets no receipts, so it seals nothing more. */
  static Tactic takeOver(Means means, Consumer<Ghostwriter> play) {
    return new Tactic() {
      private boolean taken;

      {
        means.atStrike(() -> {
          taken = true;
          play.accept(Ghostwriter.ofOwnLog(means));
        });
      }

      @Override
      public void receive(int peer, Message message, Route onward) {
        if (!(taken && message instanceof Message.Held)) {
          onward.pass(peer, message);
        }
      }
    };
  }

  private static List<Integer> victim(Means means) {
    return List.of(means.pact().victim());
  }

  static void show(Means means, Page page, List<Integer> peers) {
    var relay = new Relay(List.of(page.bulletin()));
    peers.forEach(peer -> means.send(peer, relay));
  }
}
