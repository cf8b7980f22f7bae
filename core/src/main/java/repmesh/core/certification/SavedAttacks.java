package repmesh.core.certification;

import static repmesh.core.host.Timing.NEVER;

import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.certification.FoundAttacks.Found;
import repmesh.core.host.Disk;
import repmesh.core.log.entry.Prefix;
import repmesh.core.table.Salt;
import repmesh.core.table.SaltedMap;

/**
 * The attack quorums and renewals that this node had found while it was cut off, before its start.
 * After a reboot in the cut it may not learn the time, and so cannot tally them again. It enforces
 * them until it has found them again, is current, or has other weights. No claim, vote or watermark
 * rests on them.
 */
final class SavedAttacks {
  private final SavedList file;
  private final Consumer<Prefix> changed;
  private final Map<Prefix, Found> attacks;

  SavedAttacks(Disk disk, Salt salt, Consumer<Prefix> changed) {
    file = new SavedList(disk, "found-attacks");
    this.changed = changed;
    attacks = new SaltedMap<>(salt);
  }

  void load() {
    file.load(in -> {
      Prefix prefix = Prefix.read(in);
      var origin = new Origin(in.number(), in.number());
      attacks.merge(prefix, new Found(in.number(), origin, in.number(), NEVER, 0), Found::newer);
      changed.accept(prefix);
    });
  }

  @Nullable Found of(Prefix prefix) {
    return attacks.isEmpty() ? null : attacks.get(prefix);
  }

  void clear() {
    attacks.keySet().forEach(changed);
    attacks.clear();
  }

  /** The evidence has shown this one again, and decides from here on. */
  void foundAgain(Prefix prefix, long quorumMillis) {
    Found saved = of(prefix);
    if (saved != null && saved.quorumMillis() <= quorumMillis) {
      attacks.remove(prefix);
      changed.accept(prefix);
    }
  }

  void saveIfDue(long uptimeMillis, List<Map<Prefix, Found>> found) {
    file.saveIfDue(uptimeMillis, () -> toSave(found));
  }

  /** Saves these, and those of earlier runs that it still holds. */
  void save(List<Map<Prefix, Found>> found) {
    file.save(toSave(found));
  }

  private Stream<Consumer<ByteWriter>> toSave(List<Map<Prefix, Found>> found) {
    return found.stream()
        .map(it -> it.entrySet().stream())
        .reduce(attacks.entrySet().stream(), Stream::concat)
        .map(it -> out -> write(out, it.getKey(), it.getValue()));
  }

  private static void write(ByteWriter out, Prefix prefix, Found found) {
    prefix.write(out);
    out.number(found.origin().beganMillis());
    out.number(found.origin().liftedMillis());
    out.number(found.quorumMillis());
    out.number(found.foundMillis());
  }
}
