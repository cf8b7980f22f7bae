package repmesh.sensor;

import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;

/** Passes on what readers find out about their source, each thing once. */
final class Caveats implements Consumer<String> {
  private static final int MAX_CAVEATS = 1_000;

  private final Set<String> said = new TreeSet<>();
  private final Consumer<String> notes;

  Caveats(Consumer<String> notes) {
    this.notes = notes;
  }

  @Override
  public void accept(String caveat) {
    if (said.size() < MAX_CAVEATS && said.add(caveat)) {
      notes.accept(caveat);
    }
  }
}
