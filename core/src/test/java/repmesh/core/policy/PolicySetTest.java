package repmesh.core.policy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import repmesh.core.log.entry.Prefix;
import repmesh.core.roster.Key;
import repmesh.core.testing.FakeSigner;

class PolicySetTest {
  private static final List<String> KINDS =
      List.of(PolicyChange.ALLOW, PolicyChange.REMOVE, PolicyChange.DENY, "later_kind");

  @Test
  void theOrderInWhichChangesComeMakesNoDifference() {
    for (int seed = 0; seed < 60; seed++) {
      var random = new SplittableRandom(seed);
      var changes =
          new ArrayList<>(
              Stream.generate(() -> draw(random)).limit(random.nextInt(1, 400)).toList());
      PolicySet one = setOf(changes);
      Collections.shuffle(changes, random);
      int half = changes.size() / 2;
      PolicySet other =
          setOf(
              Stream.of(changes.subList(0, half), changes.subList(half, changes.size()))
                  .flatMap(part -> setOf(part).all().stream())
                  .toList());

      assertThat(other.digests()).as("seed %d", seed).isEqualTo(one.digests());
      assertThat(PolicyView.of(other, PolicyKeys.NONE, 0))
          .isEqualTo(PolicyView.of(one, PolicyKeys.NONE, 0));
    }
  }

  private static PolicySet setOf(List<SignedChange> changes) {
    var set = new PolicySet();
    for (SignedChange signed : changes) {
      if (set.lacks(signed.change())) {
        set.add(signed);
      }
    }
    return set;
  }

  private static SignedChange draw(RandomGenerator random) {
    boolean onCall = random.nextBoolean();
    String kind = KINDS.get(random.nextInt(onCall ? 2 : 4));
    long time = random.nextLong(1, 1_000);
    long upTo = onCall && kind.equals(PolicyChange.ALLOW) ? 0 : random.nextLong(time);
    Key author = FakeSigner.numbered(random.nextInt(2)).key();
    String subject = Prefix.v4(random.nextInt(12), 32).toString();
    return SignedChange.unsigned(
        new PolicyChange(kind, subject, author, onCall, time, time + 1_000, upTo, "", ""));
  }
}
