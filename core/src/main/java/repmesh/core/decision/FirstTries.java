package repmesh.core.decision;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import repmesh.core.log.Page;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.RequestKey;
import repmesh.core.table.Salt;
import repmesh.core.table.Salted;
import repmesh.core.table.SaltedMap;

/** A retry is as old as its first try, or it would undo the clears that came in between. */
public final class FirstTries {
  /** Far more than a sensor makes in the life of a verdict. */
  private static final int MAX_REQUESTS = 100_000;

  /** A key that never reached the log may be used again for other entries. */
  private record Request(RequestKey key, int entriesHash) implements Salted {
    static Request of(String idempotencyKey, List<Entry> entries) {
      return new Request(RequestKey.of(idempotencyKey), Arrays.hashCode(Page.encode(entries)));
    }

    @Override
    public long hash(Salt salt) {
      return salt.mix(key.high(), entriesHash);
    }
  }

  private final SaltedMap<Request, Long> triedUptimeMillis;

  public FirstTries(Salt salt) {
    triedUptimeMillis = new SaltedMap<>(salt);
  }

  /** Notes a try, and gives the time since the first. */
  public long ageMillis(@Nullable String idempotencyKey, List<Entry> entries, long uptimeMillis) {
    if (idempotencyKey == null) {
      return 0;
    }
    if (triedUptimeMillis.size() >= MAX_REQUESTS) {
      triedUptimeMillis.removeFirst();
    }
    Request request = Request.of(idempotencyKey, entries);
    return uptimeMillis - triedUptimeMillis.merge(request, uptimeMillis, Math::min);
  }
}
