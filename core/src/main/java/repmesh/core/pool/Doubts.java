package repmesh.core.pool;

import java.util.List;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.TreeMap;
import repmesh.core.evidence.Cabinet;
import repmesh.core.evidence.Dossier;
import repmesh.core.evidence.Mark;
import repmesh.core.evidence.Stance;
import repmesh.core.log.Prefix;
import repmesh.core.pool.Snapshot.Row;
import repmesh.core.quorum.Scales;
import repmesh.core.table.Salt;
import repmesh.core.table.SaltedSet;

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
  private final Scales scales;
  private final Adoption adoption;
  private final RosterChange rosterChange;
  private final Readings readings;
  private final SequencedSet<Prefix> waiting;

  Doubts(
      Salt salt,
      Docket docket,
      Cabinet cabinet,
      Scales scales,
      Adoption adoption,
      RosterChange rosterChange) {
    this.rosterChange = rosterChange;
    this.scales = scales;
    this.adoption = adoption;
    this.docket = docket;
    this.waiting = new SaltedSet<>(salt);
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

  public boolean isEmpty(long nowMillis) {
    return waiting.isEmpty() && !rosterChange.hasQuestions(nowMillis);
  }

  /** What this node holds on some of them. */
  public byte[] takeQuestion(long nowMillis) {
    var rows = new TreeMap<Prefix, Row>(Docket.ORDER);
    // Liars can raise the other doubts, so they must not take all the room.
    while (rosterChange.hasQuestions(nowMillis)
        && rows.size() < (waiting.isEmpty() ? ROWS_PER_QUESTION : ROWS_PER_QUESTION / 2)) {
      Case open = rosterChange.takeQuestion(nowMillis);
      rows.put(open.prefix, Row.of(open));
    }
    while (!waiting.isEmpty() && rows.size() < ROWS_PER_QUESTION) {
      Case open = docket.find(waiting.removeFirst());
      if (open != null) {
        rows.put(open.prefix, Row.of(open));
      }
    }
    return Snapshot.write(List.copyOf(rows.values()));
  }

  /** What this node holds on the prefixes of a peer's question, which may be anything. */
  public byte[] answer(int peer, byte[] question, long nowMillis) {
    List<Row> theirs = Snapshot.read(question, ROWS_PER_QUESTION);
    theirs.forEach(row -> hearClaims(peer, row, nowMillis));
    return Snapshot.write(theirs.stream().flatMap(row -> answer(row, nowMillis).stream()).toList());
  }

  /** Up to {@code liarsAtMost} of the answers may be anything. */
  public void adopt(List<byte[]> answers, int liarsAtMost) {
    adoption.adopt(answers, liarsAtMost);
  }

  /** No more answers to the last question are awaited. */
  public void conclude(List<byte[]> answers, int sampleSize, int liarsAtMost) {
    rosterChange.conclude(
        answers.stream().map(answer -> Snapshot.read(answer, ROWS_PER_QUESTION)).toList(),
        sampleSize,
        liarsAtMost);
  }

  /** That it lacks a quorum means nothing from a node that was not there to find it. */
  private Optional<Row> answer(Row question, long nowMillis) {
    Case held = docket.find(question.prefix());
    Row own = Row.of(held == null ? new Case(question.prefix()) : held);
    Stance leader = question.leader();
    boolean hasSomethingToSay =
        !RosterChange.denies(own, question)
            || own.quorumMillis(Stance.ATTACK) > question.attackMillis()
            || own.quorumMillis(Stance.CLEAR) > question.clearMillis()
            || scales.hasFollowedSince(question.quorumMillis(leader), nowMillis);
    return hasSomethingToSay ? Optional.of(own) : Optional.empty();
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
