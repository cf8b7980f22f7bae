package repmesh.sensor.detect;

import java.util.Arrays;

/**
 * Adds up tries by their own seconds, in whatever order the records come. Only seconds with a try
 * take room, in ascending order, since most keys have one or two.
 */
final class TriesByTime {
  private static final int WINDOW_SECONDS = (int) (FloodKey.WINDOW_MILLIS / 1_000);

  /** One router may export a minute later than another. */
  private static final int KEPT_SECONDS = WINDOW_SECONDS + 60;

  /** No record is merely this late, so a clock has been set back. */
  private static final long SET_BACK_SECONDS = Tries.WINDOW_MILLIS / 1_000;

  private static final int FIRST_ROOM = 2;

  record Window(double samples, double tries) {}

  private int[] seconds = new int[FIRST_ROOM];
  private float[] samples = new float[FIRST_ROOM];
  private float[] tries = new float[FIRST_ROOM];
  private int size;
  private long firstMillis;

  void clear() {
    size = 0;
    if (seconds.length > FIRST_ROOM) {
      resize(FIRST_ROOM);
    }
  }

  /** Gives the fullest window around that time. */
  Window add(long atMillis, float moreSamples, float moreTries) {
    firstMillis = size == 0 ? atMillis : firstMillis;
    int second = (int) Math.floorDiv(atMillis - firstMillis, 1_000);
    int at = Arrays.binarySearch(seconds, 0, size, second);
    if (at < 0) {
      if (size == seconds.length && !makeRoomFor(second)) {
        return new Window(moreSamples, moreTries);
      }
      at = firstFrom(second);
      shift(at, at + 1);
      seconds[at] = second;
      samples[at] = 0;
      tries[at] = 0;
    }
    samples[at] += moreSamples;
    tries[at] += moreTries;
    return fullestAround(at);
  }

  /** A late record never pushes out a newer one. */
  private boolean makeRoomFor(long second) {
    if (seconds[0] < second - KEPT_SECONDS) {
      shift(1, 0);
    } else if (size < KEPT_SECONDS) {
      resize(Math.min(2 * size, KEPT_SECONDS));
    } else if (seconds[size - 1] > second + SET_BACK_SECONDS) {
      size--;
    } else if (seconds[0] < second) {
      shift(1, 0);
    }
    return size < seconds.length;
  }

  private Window fullestAround(int at) {
    double allSamples = 0;
    double allTries = 0;
    double fullestSamples = 0;
    double fullestTries = 0;
    int end = firstFrom(seconds[at] - WINDOW_SECONDS + 1);
    for (int start = end; start <= at; start++) {
      while (end < size && seconds[end] < (long) seconds[start] + WINDOW_SECONDS) {
        allSamples += samples[end];
        allTries += tries[end];
        end++;
      }
      if (allTries > fullestTries) {
        fullestSamples = allSamples;
        fullestTries = allTries;
      }
      allSamples -= samples[start];
      allTries -= tries[start];
    }
    return new Window(fullestSamples, fullestTries);
  }

  private int firstFrom(int second) {
    int at = Arrays.binarySearch(seconds, 0, size, second);
    return at < 0 ? -at - 1 : at;
  }

  /** Moves all from that place on. */
  private void shift(int from, int to) {
    System.arraycopy(seconds, from, seconds, to, size - from);
    System.arraycopy(samples, from, samples, to, size - from);
    System.arraycopy(tries, from, tries, to, size - from);
    size += to - from;
  }

  private void resize(int room) {
    seconds = Arrays.copyOf(seconds, room);
    samples = Arrays.copyOf(samples, room);
    tries = Arrays.copyOf(tries, room);
  }
}
