package repmesh.core.time;

/** An answer, and the uptime at which it came. An offset is a time less this node's uptime. */
record TimeReading(int seat, Echo echo, long answeredMillis) {
  /** The seat's offset is no less, so delay can never walk the time forward. */
  long offset() {
    return echo.timeMillis() - answeredMillis;
  }

  /** The seat's offset is no more. */
  long latestOffset() {
    return echo.timeMillis() - echo.askedMillis();
  }

  /** Of the seat's machine. A slow answer contradicts {@code own} no further than it must. */
  long wallOffset(long own) {
    return Math.clamp(
        own, echo.wallMillis() - answeredMillis, echo.wallMillis() - echo.askedMillis());
  }

  /** By how much the seat's own disk shows its clock to be slow, while it goes by those two. */
  long slowMillis() {
    return echo.certainty() == Certainty.GUESSED ? echo.timeMillis() - echo.wallMillis() : 0;
  }

  TimeReading atLeast(long offset) {
    long timeMillis = Math.max(echo.timeMillis(), offset + answeredMillis);
    return new TimeReading(
        seat,
        new Echo(
            echo.askedMillis(),
            echo.wallMillis(),
            timeMillis,
            echo.certainty(),
            echo.hasRun(),
            echo.term()),
        answeredMillis);
  }

  TimeReading ofClock() {
    long wallMillis = echo.wallMillis();
    return new TimeReading(
        seat,
        new Echo(echo.askedMillis(), wallMillis, wallMillis, Certainty.GUESSED, echo.hasRun(), 0),
        answeredMillis);
  }
}
