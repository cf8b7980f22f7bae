package repmesh.core.credibility;

import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Adds up the objects that one reaches, laid out as in a node: headers of 8, references of 4. */
final class LiveBytes {
  private static final int HEADER = 8;
  private static final int ENTRY = 32;

  private static final ClassValue<List<Field>> FIELDS =
      new ClassValue<>() {
        @Override
        protected List<Field> computeValue(Class<?> type) {
          var fields = new ArrayList<Field>();
          for (Class<?> each = type; each != null; each = each.getSuperclass()) {
            for (Field field : each.getDeclaredFields()) {
              if (!Modifier.isStatic(field.getModifiers()) && field.trySetAccessible()) {
                fields.add(field);
              }
            }
          }
          return fields;
        }
      };

  private LiveBytes() {}

  /** Without the objects of that class, and what only they reach. */
  static long of(Object root, Class<?> without) throws IllegalAccessException {
    Set<Object> seen = Collections.newSetFromMap(new IdentityHashMap<>());
    var waiting = new ArrayDeque<>(List.of(root));
    long all = 0;
    while (!waiting.isEmpty()) {
      Object next = waiting.pop();
      Class<?> type = next.getClass();
      if (type == without || type.isHidden() || !seen.add(next)) {
        continue;
      }
      var reached = new ArrayList<Object>();
      long bytes = HEADER;
      if (type.isArray()) {
        bytes += 4 + (long) Array.getLength(next) * bytesOf(type.componentType());
        if (next instanceof Object[] elements) {
          Collections.addAll(reached, elements);
        }
      } else if (type.getModule().isNamed() && next instanceof Map<?, ?> map) {
        bytes += (long) ENTRY * map.size();
        reached.addAll(map.keySet());
        reached.addAll(map.values());
      } else if (type.getModule().isNamed() && next instanceof Collection<?> elements) {
        bytes += (long) ENTRY * elements.size();
        reached.addAll(elements);
      }
      for (Field field : FIELDS.get(type)) {
        bytes += bytesOf(field.getType());
        reached.add(field.getType().isPrimitive() ? null : field.get(next));
      }
      reached.stream().filter(it -> it != null).forEach(waiting::push);
      all += (bytes + 7) & -8;
    }
    return all;
  }

  private static int bytesOf(Class<?> type) {
    return type == long.class || type == double.class
        ? 8
        : type == byte.class || type == boolean.class ? 1 : 4;
  }
}
