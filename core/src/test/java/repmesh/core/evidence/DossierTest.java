package repmesh.core.evidence;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import repmesh.core.log.Notice;
import repmesh.core.log.Prefix;

class DossierTest {
  private static final Prefix PREFIX = Prefix.parse("198.51.100.0/24");
  private static final long START_MILLIS = 1_800_000_000_000L;

  @Property(tries = 3)
  void aSeatThatRepeatsItselfTakesBoundedRoom(@ForAll long seed) {
    var random = new Random(seed);
    var dossier = new Dossier();
    for (long now = START_MILLIS; now < START_MILLIS + 660_000; now += 100) {
      dossier.add(Mark.verdict(Stance.ATTACK, 1, 90, now), 600_000, now, new Spares(0));
      var notice = new Notice(PREFIX, true, random.nextBoolean(), now - random.nextInt(5_000));
      dossier.add(Mark.notice(1, notice), 600_000, now, new Spares(0));
      assertThat(dossier.verdicts(Stance.ATTACK).size()).isLessThanOrEqualTo(3);
      assertThat(dossier.notices(Stance.ATTACK).size()).isLessThanOrEqualTo(2);
    }
  }
}
