package repmesh.core.evidence;

/**
 * The bounds of tabs that lost their slots, summed in cells that many prefixes share. A cell is
 * never less than what any of its prefixes lost. It has a counter for each of four generations, so
 * that a flood is forgotten.
 */
final class Overflow {
  /** What is added outlasts one fewer turns than this. */
  static final int GENERATIONS = 4;

  static final int CELL_BYTES = GENERATIONS * Character.BYTES;

  private final int sets;
  private final int cellsPerSet;
  private char[] counters = {};
  private int generation;
  private int highest;

  /** The prefixes of one set of tabs push each other out, so their cells lie together. */
  Overflow(int cells, int sets) {
    this.sets = sets;
    this.cellsPerSet = Math.max(1, cells / sets);
  }

  /** Loads the cells of the key's set. */
  long touch(long key) {
    return highest == 0 ? 0 : counters[firstOf(key)];
  }

  void add(long key, int bound) {
    counters = counters.length == 0 ? new char[sets * cellsPerSet * GENERATIONS] : counters;
    int index = firstOf(key) + generation;
    counters[index] = (char) Math.min(Tab.MAX_BOUND, counters[index] + bound);
    highest = Math.max(highest, sumFrom(firstOf(key)));
  }

  /** No cell is higher. Asking for this waits for no memory. */
  int highest() {
    return highest;
  }

  int bound(long key) {
    return highest == 0 ? 0 : sumFrom(firstOf(key));
  }

  /** Forgets the oldest generation. */
  void turn() {
    generation = (generation + 1) % GENERATIONS;
    highest = 0;
    for (int first = 0; first < counters.length; first += GENERATIONS) {
      counters[first + generation] = 0;
      highest = Math.max(highest, sumFrom(first));
    }
  }

  private int sumFrom(int first) {
    int sum = 0;
    for (int i = first; i < first + GENERATIONS; i++) {
      sum += counters[i];
    }
    return sum;
  }

  private int firstOf(long key) {
    return (Layout.place(key, 2, sets) * cellsPerSet + Layout.place(key, 3, cellsPerSet))
        * GENERATIONS;
  }
}
