package repmesh.sensor.listen;

import java.security.SecureRandom;
import org.jspecify.annotations.Nullable;
import repmesh.core.table.Salt;
import repmesh.core.table.SaltedMap;

/** What exporters have said, up to a bound. It forgets what was used longest ago. */
final class ScopeTable<V> {
  private static final int CAPACITY = 10_000;
  private static final Salt SALT = Salt.draw(new SecureRandom());

  private final SaltedMap<Scope, V> values = new SaltedMap<>(SALT);

  @Nullable V get(Scope scope) {
    return values.getAndMoveToLast(scope);
  }

  void put(Scope scope, V value) {
    values.putAndMoveToLast(scope, value);
    if (values.size() > CAPACITY) {
      values.pollFirstEntry();
    }
  }

  void remove(Scope scope) {
    values.remove(scope);
  }
}
