package repmesh.sensor.report;

import java.io.IOException;
import java.io.PrintWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;
import repmesh.core.log.entry.Entry;
import repmesh.sensor.follow.Bookmark;

/** The outlet of a dry run: a line of JSON for each entry, just as it would be posted. */
public final class Printout implements Outlet {
  private final PrintWriter out;

  public Printout(PrintWriter out) {
    this.out = out;
  }

  @Override
  public @Nullable Bookmark bookmark() {
    return null;
  }

  @Override
  public void add(List<Entry> entries, @Nullable Bookmark after) {
    entries.forEach(entry -> out.println(OutgoingBatch.json(entry)));
  }

  @Override
  public void addAnswers(List<Entry> entries) {
    add(entries, null);
  }

  @Override
  public void tick(long nowMillis) throws IOException {
    if (out.checkError()) {
      throw new IOException("the output was closed");
    }
  }

  @Override
  public boolean hasRoom() {
    return true;
  }

  @Override
  public int waiting() {
    return 0;
  }

  @Override
  public long dropped() {
    return 0;
  }

  @Override
  public void close() {
    out.flush();
  }
}
