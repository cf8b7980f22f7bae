package repmesh.sensor.detect;

import java.security.SecureRandom;
import repmesh.core.table.Salt;

/** The salt of the detectors' tables. An attacker chooses the addresses that are their keys. */
final class SensorSalt {
  static final Salt SALT = Salt.draw(new SecureRandom());

  private SensorSalt() {}
}
