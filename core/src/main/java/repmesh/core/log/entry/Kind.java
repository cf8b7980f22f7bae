package repmesh.core.log.entry;

import java.util.List;

/** What an entry says: a verdict of either stance, or a confirmation of either outcome. */
public enum Kind {
  ATTACK,
  CLEAR,
  CONFIRM_ATTACK,
  CONFIRM_BENIGN;

  static final List<Kind> ALL = List.of(values());

  public boolean isVerdict() {
    return this == ATTACK || this == CLEAR;
  }
}
