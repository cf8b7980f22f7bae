package repmesh.core.certification;

import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.log.Head;
import repmesh.core.log.Heartbeat;
import repmesh.core.log.Sections;
import repmesh.core.log.SignedHead;
import repmesh.core.roster.Charter;
import repmesh.core.roster.Key;
import repmesh.core.roster.Roster;

/**
 * Times the reading and counting of 3,000 seats' votes that differ, as real ones do: each has four
 * claims in flight, and lacks a few findings of half of them. It is no test. Run its main method
 * with a node's flags, and a claim's findings as the argument. See journal/cost-among-3000.md.
 */
final class VoteBenchmark {
  private static final int SEATS = 3_000;
  private static final int ROUNDS = 60;

  private VoteBenchmark() {}

  static void main(String[] arguments) {
    int findings = Integer.parseInt(arguments[0]);
    var random = new SplittableRandom(1);
    Roster roster = roster(SEATS);
    var reader = new VoteReader();
    var open = new TreeMap<ClaimId, Ballot>();
    long nanos = 0;
    long certified = 0;
    for (int round = 1; round <= ROUNDS; round++) {
      for (int each = 0; each < 2; each++) {
        Claim claim = claim(2 * round + each, findings);
        open.put(claim.id(), new Ballot(claim, SEATS, 0, _ -> false));
        var _ = open.get(claim.id()).certifiedBy(roster);
      }
      while (open.size() > 5) {
        certified += open.pollFirstEntry().getValue().certifiedBy(roster).cardinality();
      }
      List<ClaimId> ids = List.copyOf(open.keySet());
      List<Heartbeat> heartbeats =
          IntStream.range(0, SEATS)
              .mapToObj(seat -> heartbeat(seat, vote(ids, findings, random)))
              .toList();
      nanos -= ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
      heartbeats.forEach(heartbeat -> count(Objects.requireNonNull(reader.of(heartbeat)), open));
      nanos += ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
      nanos = round == ROUNDS / 2 ? 0 : nanos;
    }
    System.out.printf("%d ns a vote, %d certified%n", 2 * nanos / ROUNDS / SEATS, certified);
  }

  private static void count(SeatVotes.Signed signed, Map<ClaimId, Ballot> open) {
    signed.shared().refs().stream()
        .map(ref -> open.get(ref.ref().id()))
        .distinct()
        .forEach(ballot -> ballot.add(signed.heartbeat(), ballot.supportIn(signed.shared())));
  }

  /** The oldest claim is named, the next two are counted, and all but the oldest are endorsed. */
  private static Vote vote(List<ClaimId> ids, int findings, SplittableRandom random) {
    var refs = new ArrayList<ClaimRef>();
    for (ClaimId id : ids) {
      var mask = new BitSet();
      mask.set(0, findings);
      if (!refs.isEmpty() && random.nextBoolean()) {
        random.ints(3, findings * 3 / 4, findings).forEach(mask::clear);
      }
      refs.add(new ClaimRef(id, mask));
    }
    return new Vote(
        1,
        refs.subList(0, 1),
        refs.subList(1, refs.size()),
        refs.subList(1, (refs.size() + 1) / 2));
  }

  static Heartbeat heartbeat(int seat, Vote vote) {
    Sections sections =
        Sections.NONE.with(Sections.Tag.CERTIFICATION, ByteWriter.encode(vote::write));
    return new Heartbeat(
        new SignedHead(seat, 1, Head.NONE, sections.hash(), new byte[0]), sections);
  }

  static Claim claim(long turnMillis, int findings) {
    return Claim.of(
        0, turnMillis, 0, List.of(), Collections.nCopies(findings, Finding.Progress.NONE));
  }

  static Roster roster(int seats) {
    List<Roster.Applicant> founders =
        IntStream.range(0, seats)
            .mapToObj(number ->
                new Roster.Applicant(
                    new Key(ByteBuffer.allocate(Key.BYTES).putInt(number).array()),
                    "sensor-" + number,
                    "site-" + number % 5,
                    "host:1"))
            .toList();
    return Roster.found(new Charter("test", List.of(founders.getFirst().key()), 1), founders);
  }
}
