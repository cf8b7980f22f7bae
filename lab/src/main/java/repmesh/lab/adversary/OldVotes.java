package repmesh.lab.adversary;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import repmesh.core.certification.Claim;
import repmesh.core.certification.ClaimMessage;
import repmesh.core.log.Heartbeat;
import repmesh.core.roster.Roster;

/** Saves the votes that a claim has got, and shows them again under each later roster. */
final class OldVotes {
  private static final int KEPT = 32;

  private record Saved(Roster inForce, ClaimMessage.Certificate votes) {}

  private final Accomplice liar;
  private final Overheard overheard;

  /** Apart from the honest claims, which would soon crowd them out. */
  private final List<Saved> lies = new ArrayList<>();

  private final List<Saved> truths = new ArrayList<>();

  OldVotes(Accomplice liar) {
    this.liar = liar;
    overheard = liar.adversary().overheard();
  }

  void saveAndReplay() {
    Roster inForce = liar.core().rosterInForce();
    for (Heartbeat heartbeat : overheard.newest()) {
      Overheard.voteIn(heartbeat).named().stream()
          .flatMap(ref -> Stream.ofNullable(overheard.claim(ref.id())))
          .filter(claim -> saved().noneMatch(it -> it.votes.claim().id().equals(claim.id())))
          .findFirst()
          .ifPresent(claim -> save(claim, inForce));
    }
    List<Saved> outdated = saved().filter(it -> !it.inForce.equals(inForce)).toList();
    if (!outdated.isEmpty()) {
      liar.send(liar.peers(), liar.anyOf(outdated).votes);
    }
  }

  private Stream<Saved> saved() {
    return Stream.concat(lies.stream(), truths.stream());
  }

  private void save(Claim claim, Roster inForce) {
    var votes = new ArrayList<>(overheard.newest());
    votes.addAll(liar.adversary().endorse(claim, liar.core(), liar.nowMillis(), false));
    List<Saved> kept = liar.adversary().owns(claim.maker()) ? lies : truths;
    if (kept.size() == KEPT) {
      kept.remove(liar.random().nextInt(KEPT));
    }
    kept.add(new Saved(inForce, new ClaimMessage.Certificate(claim, votes)));
  }
}
