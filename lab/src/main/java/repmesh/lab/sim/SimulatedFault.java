package repmesh.lab.sim;

/** What can go wrong, or change, in a run. */
enum SimulatedFault {
  KILL,
  POWER_LOSS,
  POWER_LOSS_EVERYWHERE,
  PAUSE,
  SUSPEND,
  CUT_NODE,
  CUT_SITE,
  CUT_ONE_WAY,
  RESET_LINKS,
  WIPE,
  OLD_DISK,
  DAMAGED_DISK,
  FULL_DISK,
  SLOW_DISK,
  WRONG_CLOCK,
  NEW_GUEST,
  NEW_SEAT,
  RETIRED_SEAT,
  NEW_KEY,
  CAPTURED_SEAT;

  boolean isOperators() {
    return compareTo(NEW_GUEST) >= 0;
  }
}
