package repmesh.sensor.detect;

import java.util.Arrays;

/** Adds up tries by their own times, in whatever order the records of two minutes come. */
final class TriesByTime {
  private static final int SLICES_PER_WINDOW = 3;
  private static final long SLICE_MILLIS = FloodKey.WINDOW_MILLIS / SLICES_PER_WINDOW;

  /** One router may export a minute later than another. */
  private static final int SLICES = 4 * SLICES_PER_WINDOW;

  record Window(double samples, double tries) {}

  private final int[] numbers = new int[SLICES];
  private final float[] samples = new float[SLICES];
  private final float[] tries = new float[SLICES];
  private boolean isEmpty = true;
  private long firstMillis;

  void clear() {
    isEmpty = true;
    Arrays.fill(samples, 0);
    Arrays.fill(tries, 0);
  }

  /** Gives the fullest window around that time. */
  Window add(long atMillis, float moreSamples, float moreTries) {
    firstMillis = isEmpty ? atMillis : firstMillis;
    isEmpty = false;
    int number = (int) Math.floorDiv(atMillis - firstMillis, SLICE_MILLIS);
    int at = Math.floorMod(number, SLICES);
    samples[at] = moreSamples + (numbers[at] == number ? samples[at] : 0);
    tries[at] = moreTries + (numbers[at] == number ? tries[at] : 0);
    numbers[at] = number;
    Window fullest = windowFrom(number);
    for (int back = 1; back < SLICES_PER_WINDOW; back++) {
      Window other = windowFrom(number - back);
      fullest = other.tries > fullest.tries ? other : fullest;
    }
    return fullest;
  }

  private Window windowFrom(int first) {
    double allSamples = 0;
    double allTries = 0;
    for (int on = 0; on < SLICES_PER_WINDOW; on++) {
      int at = Math.floorMod(first + on, SLICES);
      if (numbers[at] == first + on) {
        allSamples += samples[at];
        allTries += tries[at];
      }
    }
    return new Window(allSamples, allTries);
  }
}
