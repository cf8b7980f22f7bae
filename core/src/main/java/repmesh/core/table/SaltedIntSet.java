package repmesh.core.table;

import it.unimi.dsi.fastutil.ints.IntHash;
import it.unimi.dsi.fastutil.ints.IntOpenCustomHashSet;

/** A salted hash set of numbers. Its order follows from the salt. */
@SuppressWarnings("serial")
public final class SaltedIntSet extends IntOpenCustomHashSet {
  private record Salting(Salt salt) implements IntHash.Strategy {
    @Override
    public int hashCode(int key) {
      return (int) salt.mix(key);
    }

    @Override
    public boolean equals(int one, int other) {
      return one == other;
    }
  }

  public SaltedIntSet(Salt salt) {
    super(new Salting(salt));
  }
}
