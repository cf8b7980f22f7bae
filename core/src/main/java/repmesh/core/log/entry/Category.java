package repmesh.core.log.entry;

import java.util.List;

/** The kind of attack that a verdict is about. */
public enum Category {
  SCAN,
  BRUTEFORCE,
  DDOS,
  EXPLOIT,
  SPAM,
  C2,
  OTHER;

  static final List<Category> ALL = List.of(values());
}
