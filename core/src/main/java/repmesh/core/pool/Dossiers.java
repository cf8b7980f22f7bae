package repmesh.core.pool;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMaps;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import repmesh.core.log.Prefix;

/**
 * The evidence store: a dossier for each prefix. It is cut into drawers, so that neither a table
 * that grows nor one step of the sweep takes long.
 */
final class Dossiers {
  static final int DRAWERS = 1024;

  /** A prefix up to this length shares one {@code long} with its length and family. */
  private static final int PACKED_LENGTH = 56;

  private final @Nullable Drawer[] drawers = new Drawer[DRAWERS];
  private final long salt;

  private record Drawer(Long2ObjectMap<Dossier> packed, Map<Prefix, Dossier> others) {}

  /** The salt is private, so that nobody can choose prefixes that collide. */
  Dossiers(long salt) {
    this.salt = salt;
  }

  @Nullable Dossier find(Prefix prefix) {
    Drawer drawer = drawers[drawerOf(prefix)];
    if (drawer == null) {
      return null;
    }
    return prefix.length() <= PACKED_LENGTH
        ? drawer.packed.get(pack(prefix))
        : drawer.others.get(prefix);
  }

  Dossier open(Prefix prefix) {
    int index = drawerOf(prefix);
    Drawer drawer = drawers[index];
    if (drawer == null) {
      drawer = new Drawer(new Long2ObjectOpenHashMap<>(2), new TreeMap<>());
      drawers[index] = drawer;
    }
    return prefix.length() <= PACKED_LENGTH
        ? drawer.packed.computeIfAbsent(pack(prefix), (long _) -> new Dossier())
        : drawer.others.computeIfAbsent(prefix, _ -> new Dossier());
  }

  /** Visits one drawer, drops the dossiers that are left empty, and returns how many there were. */
  int sweep(int index, BiConsumer<Prefix, Dossier> visitor) {
    Drawer drawer = drawers[index];
    if (drawer == null) {
      return 0;
    }
    int count = drawer.packed.size() + drawer.others.size();
    for (var entries = Long2ObjectMaps.fastIterator(drawer.packed); entries.hasNext(); ) {
      var entry = entries.next();
      Dossier dossier = entry.getValue();
      visitor.accept(unpack(entry.getLongKey()), dossier);
      if (dossier.size() == 0) {
        entries.remove();
      }
    }
    drawer.others.forEach(visitor);
    drawer.others.values().removeIf(dossier -> dossier.size() == 0);
    if (drawer.packed.isEmpty() && drawer.others.isEmpty()) {
      drawers[index] = null;
    }
    return count;
  }

  private int drawerOf(Prefix prefix) {
    long hash = HashCommon.murmurHash3(HashCommon.murmurHash3(prefix.high() ^ salt) + prefix.low());
    return (int) hash & (DRAWERS - 1);
  }

  private long pack(Prefix prefix) {
    return Long.rotateLeft(prefix.high() | (prefix.v6() ? 0x80 : 0) | prefix.length(), 32) ^ salt;
  }

  private Prefix unpack(long key) {
    long bits = Long.rotateRight(key ^ salt, 32);
    return new Prefix((bits & 0x80) != 0, bits & ~0xffL, 0, (int) bits & 0x7f);
  }
}
