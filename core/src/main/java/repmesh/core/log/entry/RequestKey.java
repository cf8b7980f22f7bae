package repmesh.core.log.entry;

import java.nio.charset.StandardCharsets;
import repmesh.core.bytes.Hash;

/**
 * The first half of the hash of an idempotency key. Half is enough: it is compared only within one
 * log, and only that node's own clients choose the keys.
 */
public record RequestKey(long high, long low) {
  public static RequestKey of(String idempotencyKey) {
    Hash hash = Hash.of(idempotencyKey.getBytes(StandardCharsets.UTF_8));
    return new RequestKey(hash.a(), hash.b());
  }
}
