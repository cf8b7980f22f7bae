package repmesh.lab.adversary;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.log.Head;
import repmesh.core.replication.finality.Checkpoint;
import repmesh.core.replication.finality.Checkpoints;
import repmesh.core.replication.finality.HeadEndorsement;
import repmesh.core.roster.Reporter;

/** In each of their turns the liars show two checkpoints of false heads, and endorse both. */
final class CheckpointLies {
  private static final int TURNS_ENDORSED = 4;

  private final NavigableMap<Long, List<Checkpoint>> faces = new TreeMap<>();

  void tick(Accomplice liar) {
    long turn = liar.nowMillis() / Checkpoints.TURN_MILLIS;
    faces.headMap(turn - TURNS_ENDORSED).clear();
    if (!faces.containsKey(turn)
        && Checkpoints.makerOf(turn, liar.core().rosterInForce()) == liar.seat()) {
      var both = List.of(forge(liar, turn), forge(liar, turn));
      faces.put(turn, both);
      liar.peers().forEach(peer -> liar.send(List.of(peer), both.get(peer % 2)));
    }
  }

  /** A heartbeat's section that endorses what the peer was shown, and no honest checkpoint. */
  byte[] sectionFor(int peer) {
    var endorsements = new ArrayList<HeadEndorsement>();
    faces.forEach((turn, both) ->
        endorsements.add(new HeadEndorsement(turn, both.get(peer % 2).hash(), new BitSet())));
    return ByteWriter.encode(out -> out.list(endorsements, HeadEndorsement::write));
  }

  private static Checkpoint forge(Accomplice liar, long turn) {
    return Checkpoint.sign(
        liar.key(),
        turn,
        liar.core().directory().reporters().stream()
            .map(Reporter::number)
            .sorted()
            .map(log -> new Checkpoint.Row(log, anyHead(liar, log)))
            .toList());
  }

  private static Head anyHead(Accomplice liar, int log) {
    Head heard = liar.core().lastPage(log).head();
    Head forged =
        liar.adversary().liars().stream()
            .filter(it -> it.accomplice().seat() == log)
            .map(LyingSeat::head)
            .findFirst()
            .orElse(heard);
    return liar.anyOf(
        List.of(
            heard,
            forged,
            forged,
            Head.NONE,
            liar.core().finalHead(log),
            new Head(heard.number() + 1, heard.hash())));
  }
}
