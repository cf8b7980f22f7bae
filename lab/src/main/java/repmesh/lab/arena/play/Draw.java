package repmesh.lab.arena.play;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;

/** Draws samples without replacement from one list, in time that depends on the sample alone. */
public final class Draw<T> {
  private final List<T> all;
  private final RandomGenerator random;

  public Draw(List<T> all, RandomGenerator random) {
    this.all = new ArrayList<>(all);
    this.random = random;
  }

  /** Everything, if there is no more than {@code count}. */
  public List<T> take(int count) {
    int size = Math.min(count, all.size());
    for (int i = 0; i < size; i++) {
      Collections.swap(all, i, random.nextInt(i, all.size()));
    }
    return List.copyOf(all.subList(0, size));
  }

  /** Rounds up or down at random, so that the mean is right. */
  public static int round(double count, RandomGenerator random) {
    return (int) (count + random.nextDouble());
  }
}
