package repmesh.node.store;

import java.util.Comparator;

/** What a record holds: a page of a reporter's log, or a named value. */
record Label(int reporter, long number, String name) implements Comparable<Label> {
  private static final int NO_REPORTER = -1;

  private static final Comparator<Label> ORDER =
      Comparator.comparingInt(Label::reporter)
          .thenComparingLong(Label::number)
          .thenComparing(Label::name);

  static Label page(int reporter, long number) {
    return new Label(reporter, number, "");
  }

  static Label value(String name) {
    return new Label(NO_REPORTER, 0, name);
  }

  boolean isPage() {
    return reporter != NO_REPORTER;
  }

  @Override
  public int compareTo(Label other) {
    return ORDER.compare(this, other);
  }
}
