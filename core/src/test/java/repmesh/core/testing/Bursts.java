package repmesh.core.testing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.replication.Outcome;

/** Entries on many prefixes at once. */
public final class Bursts {
  private static final int PER_REQUEST = 1_000;

  private Bursts() {}

  public static List<Prefix> prefixes(int first, int count) {
    return IntStream.range(first, first + count)
        .mapToObj(number -> Prefix.v4((11 << 24) + (number << 8), 24))
        .toList();
  }

  /** Each of the seats posts one on each prefix. Returns once all are acknowledged. */
  public static void post(
      TestMesh mesh, Kind kind, int confidence, List<Prefix> prefixes, int... seats) {
    for (List<Prefix> request :
        prefixes.stream().gather(Gatherers.windowFixed(PER_REQUEST)).toList()) {
      Entry[] entries =
          request.stream()
              .map(prefix -> new Entry(kind, prefix, Category.OTHER, confidence))
              .toArray(Entry[]::new);
      List<List<Outcome>> answers =
          IntStream.of(seats).mapToObj(seat -> mesh.node(seat).post(null, entries)).toList();
      mesh.await(10_000, () -> answers.stream().noneMatch(List::isEmpty));
      assertThat(answers).allMatch(answer -> answer.getFirst() instanceof Outcome.Acknowledged);
    }
  }
}
