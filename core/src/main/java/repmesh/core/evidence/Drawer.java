package repmesh.core.evidence;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2ObjectMaps;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Arrays;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;
import repmesh.core.log.Prefix;
import repmesh.core.table.Salt;
import repmesh.core.table.SaltedMap;

/** The dossiers in memory, for one share of the prefixes. It is small, so it grows quickly. */
public final class Drawer {
  /** A prefix up to this length shares one {@code long} with its length and family. */
  private static final int PACKED_LENGTH = 56;

  private static final int FILTER_BITS = 8_192;

  /** Where the rest of its evidence is, once it no longer holds all of it. */
  @Nullable Cellar cellar;

  private final long salt;
  private Table packed = new Table(2);
  private final SaltedMap<Prefix, Dossier> others;

  /**
   * A bit for each key that may be here. Above a cellar most are not, and this is quicker to ask.
   */
  private final long[] present = new long[FILTER_BITS / Long.SIZE];

  @SuppressWarnings("serial")
  private static final class Table extends Long2ObjectOpenHashMap<Dossier> {
    Table(int expected) {
      super(expected);
    }

    long touch(long packedKey) {
      int home = (int) HashCommon.mix(packedKey) & mask;
      return key[home] + (((Object[]) value)[home] == null ? 0 : 1);
    }
  }

  Drawer(long salt) {
    this.salt = salt;
    this.others = new SaltedMap<>(new Salt(salt));
  }

  /**
   * Spreads prefixes evenly, and names them on the disk. The salt is private, so nobody can choose
   * prefixes that collide. Only those too long to pack can share a key at all.
   */
  static long keyOf(Prefix prefix, long salt) {
    return HashCommon.murmurHash3(
        isPackable(prefix)
            ? pack(prefix, salt)
            : HashCommon.murmurHash3(HashCommon.murmurHash3(prefix.high() ^ salt) + prefix.low())
                + prefix.length());
  }

  boolean mayHold(long key) {
    int bit = bitOf(key);
    return cellar == null || (present[bit / Long.SIZE] & (1L << bit)) != 0;
  }

  /** Loads the place where a search for the prefix starts. */
  long touch(Prefix prefix) {
    return packed.touch(pack(prefix, salt));
  }

  @Nullable Dossier find(Prefix prefix) {
    return isPackable(prefix) ? packed.get(pack(prefix, salt)) : others.get(prefix);
  }

  void put(Prefix prefix, Dossier dossier) {
    note(prefix);
    if (isPackable(prefix)) {
      packed.put(pack(prefix, salt), dossier);
    } else {
      others.put(prefix, dossier);
    }
  }

  void remove(Prefix prefix) {
    if (isPackable(prefix)) {
      packed.remove(pack(prefix, salt));
    } else {
      others.remove(prefix);
    }
  }

  int size() {
    return packed.size() + others.size();
  }

  void forEach(BiConsumer<Prefix, Dossier> visitor) {
    Long2ObjectMaps.fastForEach(
        packed, entry -> visitor.accept(unpack(entry.getLongKey(), salt), entry.getValue()));
    others.forEach(visitor);
  }

  /** Visits every dossier, and keeps those that the visitor accepts. */
  void retain(BiPredicate<Prefix, Dossier> visitor) {
    int before = size();
    for (var entries = Long2ObjectMaps.fastIterator(packed); entries.hasNext(); ) {
      var entry = entries.next();
      if (!visitor.test(unpack(entry.getLongKey(), salt), entry.getValue())) {
        entries.remove();
      }
    }
    others.entrySet().removeIf(entry -> !visitor.test(entry.getKey(), entry.getValue()));
    if (cellar != null) {
      Arrays.fill(present, 0);
      packed.keySet().forEach((long packedKey) -> note(unpack(packedKey, salt)));
      others.keySet().forEach(this::note);
    }
    if (size() < before / 2) {
      var smaller = new Table(packed.size());
      smaller.putAll(packed);
      packed = smaller;
      others.trim();
    }
  }

  private void note(Prefix prefix) {
    int bit = bitOf(keyOf(prefix, salt));
    present[bit / Long.SIZE] |= 1L << bit;
  }

  private static int bitOf(long key) {
    return Layout.place(key, 3, FILTER_BITS);
  }

  public static boolean isPackable(Prefix prefix) {
    return prefix.length() <= PACKED_LENGTH;
  }

  public static long pack(Prefix prefix, long salt) {
    return Long.rotateLeft(prefix.high() | (prefix.v6() ? 0x80 : 0) | prefix.length(), 32) ^ salt;
  }

  public static Prefix unpack(long packedKey, long salt) {
    long bits = Long.rotateRight(packedKey ^ salt, 32);
    return new Prefix((bits & 0x80) != 0, bits & ~0xffL, 0, (int) bits & 0x7f);
  }
}
