package repmesh.core.migration;

import org.jspecify.annotations.Nullable;

/** The files beside the key that a conversion rewrites. */
public interface KeyFiles {
  /** Which file. */
  enum Name {
    TAIL,
    MARKS,
    KEPT_PAGES
  }

  /** Null if it is missing or damaged. */
  byte @Nullable [] load(Name name);

  /** Atomic, and durable once it returns. Null deletes the file. */
  void replace(Name name, byte @Nullable [] value);
}
