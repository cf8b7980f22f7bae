package repmesh.sensor.read;

/**
 * What may be a further record of a login that has been counted. It can still show more than the
 * first did: another destination, or that the connection was completed.
 *
 * @param isFirstCompleted whether it is completed, and no earlier record of the login was
 */
public record LoginCopy(Flow flow, boolean isFirstCompleted) implements Sighting {
  @Override
  public long atMillis() {
    return flow.atMillis();
  }

  @Override
  public long endedMillis() {
    return flow.endedMillis();
  }
}
