package repmesh.sensor.read;

/** What one record says. An address is a prefix of full length. */
public sealed interface Sighting permits Flow, LoginCopy, HalfSession, Alert {
  long atMillis();

  /** When its traffic ended, which is what a lift goes by. */
  default long endedMillis() {
    return atMillis();
  }
}
