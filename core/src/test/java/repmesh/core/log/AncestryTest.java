package repmesh.core.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.bytes.Hash;

class AncestryTest {
  private static final int PAGES = 1_100;

  private final List<PageHeader> line = new ArrayList<>(List.of(PageHeader.origin(0)));
  private final List<Ancestry> ancestries = new ArrayList<>(List.of(Ancestry.NONE));

  AncestryTest() {
    while (line.size() <= PAGES) {
      line.add(after(line.getLast(), ancestries.getLast().next()));
      byte[] saved = ByteWriter.encode(ancestries.getLast().after(line.getLast().head())::write);
      ancestries.add(Ancestry.read(new ByteReader(saved)));
    }
  }

  @Test
  void aHeadReachesEveryEarlierPageInFewSteps() {
    List<Head> heads = line.stream().map(PageHeader::head).toList();
    for (int from = 1; from <= PAGES; from++) {
      for (int to = 1; to < from; to += 7) {
        int steps = 0;
        for (Head at = heads.get(from); at.number() > to; steps++) {
          at = SkipLink.step(line.get((int) at.number()), to);
          assertThat(at).isEqualTo(heads.get((int) at.number()));
        }
        assertThat(steps).isLessThan(3 * (32 - Integer.numberOfLeadingZeros(from)));
      }
    }
  }

  @Test
  void theHeaderBeforeTellsATrueLinkFromAnyThatCommitsToAnotherPast() {
    for (int i = 0; i < PAGES; i++) {
      PageHeader before = line.get(i);
      assertThat(SkipLink.follows(before, line.get(i + 1))).isTrue();
      for (int changed = 0; changed < ancestries.get(i).hashes().size(); changed++) {
        var hashes = new ArrayList<>(ancestries.get(i).hashes());
        hashes.set(changed, Hash.of(new byte[1]));
        SkipLink forged = new Ancestry(i, hashes).next();
        assertThat(SkipLink.follows(before, after(before, forged)))
            .isEqualTo(forged.equals(line.get(i + 1).ancestry()));
      }
    }
  }

  private static PageHeader after(PageHeader before, SkipLink link) {
    var header =
        new PageHeader(
            0,
            before.number() + 1,
            0,
            0,
            Allowance.Usage.NONE,
            before.nextSeq(),
            1,
            before.head().hash(),
            link,
            Hash.NONE,
            Hash.NONE,
            new byte[0]);
    return PageHeader.read(new ByteReader(ByteWriter.encode(header::write)));
  }
}
