package repmesh.lab.bench.recording;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** The first few things that went wrong, in words. Any thread may add to it. */
public final class Problems {
  private static final int MOST = 20;

  private final Set<String> first = new LinkedHashSet<>();
  private long others;

  public synchronized void add(String problem) {
    if (first.size() < MOST) {
      first.add(problem);
    } else {
      others++;
    }
  }

  public synchronized List<String> list() {
    var all = new ArrayList<>(first);
    if (others > 0) {
      all.add("and " + others + " more");
    }
    return all;
  }
}
