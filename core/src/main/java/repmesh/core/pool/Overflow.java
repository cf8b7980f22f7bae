package repmesh.core.pool;

/**
 * The bounds of tabs that lost their slots, summed in cells that many prefixes share. A cell is
 * never less than what any of its prefixes lost. It has a counter for each of four generations, so
 * that a flood is forgotten.
 */
final class Overflow {
  /** What is added outlasts one fewer turns than this. */
  static final int GENERATIONS = 4;

  static final int CELL_BYTES = GENERATIONS * Character.BYTES;

  private final int cells;
  private char[] counters = {};
  private int generation;

  Overflow(int cells) {
    this.cells = cells;
  }

  void add(long key, int bound) {
    counters = counters.length == 0 ? new char[cells * GENERATIONS] : counters;
    int index = firstOf(key) + generation;
    counters[index] = (char) Math.min(Tab.MAX_BOUND, counters[index] + bound);
  }

  int bound(long key) {
    int sum = 0;
    for (int i = 0; i < GENERATIONS && counters.length > 0; i++) {
      sum += counters[firstOf(key) + i];
    }
    return sum;
  }

  /** Forgets the oldest generation. */
  void turn() {
    generation = (generation + 1) % GENERATIONS;
    for (int i = generation; i < counters.length; i += GENERATIONS) {
      counters[i] = 0;
    }
  }

  private int firstOf(long key) {
    return Layout.place(key, 3, cells) * GENERATIONS;
  }
}
