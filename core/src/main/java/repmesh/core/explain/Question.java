package repmesh.core.explain;

import org.jspecify.annotations.Nullable;
import repmesh.core.log.entry.Prefix;

/**
 * What an operator asks.
 *
 * @param exact whether to explain this very prefix, even if one around it matters more
 * @param withPages whether to keep the signed pages, for a proof
 * @param past what is on record for the time that is asked about, or null for the present
 */
public record Question(Prefix asked, boolean exact, boolean withPages, @Nullable PastState past) {
  public Question(Prefix asked, boolean exact, boolean withPages) {
    this(asked, exact, withPages, null);
  }
}
