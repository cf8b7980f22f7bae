package repmesh.core.pool;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.SequencedSet;
import repmesh.core.evidence.Cabinet;
import repmesh.core.evidence.Dossier;
import repmesh.core.evidence.Mark;
import repmesh.core.evidence.Stance;
import repmesh.core.log.Prefix;
import repmesh.core.pool.Snapshot.Row;
import repmesh.core.quorum.Scales;

/**
 * The prefixes on which this node may differ from the others, to be compared with them directly.
 * That needs no page, so it costs the rest of the mesh nothing, and serves a node that cannot
 * write.
 */
public final class Doubts {
  private static final int ROWS_PER_QUESTION = 32;

  /** No honest question or answer is longer. */
  public static final int MAX_BYTES = ROWS_PER_QUESTION * Row.MAX_BYTES;

  /** A doubt that finds no room comes up again, and notices settle it meanwhile. */
  private static final int MOST_WAITING = 8 * ROWS_PER_QUESTION;

  private final Docket docket;
  private final Cabinet cabinet;
  private final Adoption adoption;
  private final Readings readings;
  private final SequencedSet<Prefix> waiting = new LinkedHashSet<>();

  Doubts(Docket docket, Cabinet cabinet, Scales scales, Adoption adoption) {
    this.adoption = adoption;
    this.docket = docket;
    this.cabinet = cabinet;
    this.readings = new Readings(scales);
  }

  void raise(Prefix prefix) {
    if (waiting.size() < MOST_WAITING) {
      waiting.add(prefix);
    }
  }

  void drop(Prefix prefix) {
    waiting.remove(prefix);
  }

  public boolean isEmpty() {
    return waiting.isEmpty();
  }

  /** What this node holds on some of them. */
  public byte[] takeQuestion() {
    var rows = new ArrayList<Row>();
    while (!waiting.isEmpty() && rows.size() < ROWS_PER_QUESTION) {
      Prefix prefix = waiting.removeFirst();
      Case open = docket.find(prefix);
      if (open != null) {
        rows.add(Row.of(open));
      }
    }
    return Snapshot.write(rows);
  }

  /** What this node holds on the prefixes of a peer's question, which may be anything. */
  public byte[] answer(int peer, byte[] question, long nowMillis) {
    List<Row> theirs = Snapshot.read(question, ROWS_PER_QUESTION);
    theirs.forEach(row -> hearClaims(peer, row, nowMillis));
    return Snapshot.write(
        theirs.stream()
            .map(row -> docket.find(row.prefix()))
            .filter(Objects::nonNull)
            .filter(Case::hasQuorum)
            .map(Row::of)
            .toList());
  }

  /** Up to {@code liarsAtMost} of the answers may be anything. */
  public void adopt(List<byte[]> answers, int liarsAtMost) {
    adoption.adopt(answers, liarsAtMost);
  }

  /** A quorum that would turn the outcome is judged like a call, if its evidence is at hand. */
  private void hearClaims(int peer, Row row, long nowMillis) {
    Dossier dossier = cabinet.find(row.prefix());
    Case held = docket.find(row.prefix());
    if (held == null && (dossier == null || dossier.isShelved())) {
      return;
    }
    for (Stance stance : Stance.values()) {
      long claimedMillis = row.quorumMillis(stance);
      boolean isNews =
          held == null
              ? claimedMillis != Stance.NEVER
              : claimedMillis > held.quorumMillis(stance) && !held.leads(stance);
      if (isNews
          && claimedMillis <= nowMillis + Mark.AHEAD_MILLIS
          && readings.grant(peer, nowMillis)) {
        Case open = docket.open(row.prefix());
        open.claim(stance, claimedMillis);
        docket.hasten(open, nowMillis);
      }
    }
  }
}
