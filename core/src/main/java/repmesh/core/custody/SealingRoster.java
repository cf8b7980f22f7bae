package repmesh.core.custody;

import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.host.Disk;
import repmesh.core.roster.Reporter;
import repmesh.core.roster.Roster;

/**
 * How far the roster had come when this node sealed a page. Whatever it sealed later was held by
 * the seats of that roster or of a newer one. Only sealing saves this, so an old disk can only
 * understate it, which makes a recovery wait for more.
 *
 * @param newestSeatMillis when the newest of its seats joined
 * @param retiredKeys how many keys it had retired
 * @param version with the newest seat, this tells exactly which seats counted; 0 if unknown
 */
record SealingRoster(long newestSeatMillis, int retiredKeys, long version) {
  private static final String NAME = "sealing-roster";

  static SealingRoster of(Roster roster) {
    return new SealingRoster(
        roster.seats().stream().mapToLong(Reporter::countsFromMillis).max().orElse(0),
        (int) roster.rows().stream().filter(Reporter::retired).count(),
        roster.version());
  }

  /** For a disk that does not say: the roster as it was just before the author's seat joined. */
  static SealingRoster earliestFor(Reporter author, Roster roster) {
    long joinedMillis = roster.rows().get(author.sponsor()).countsFromMillis();
    return new SealingRoster(
        roster.rows().stream()
            .mapToLong(Reporter::countsFromMillis)
            .filter(millis -> millis < joinedMillis)
            .max()
            .orElse(0),
        0,
        1);
  }

  static @Nullable SealingRoster load(Disk disk) {
    byte[] bytes = disk.load(NAME);
    return bytes == null || bytes.length == 0
        ? null
        : ByteReader.decode(
            bytes,
            in ->
                new SealingRoster(in.number(), in.integer(), in.remaining() > 0 ? in.number() : 0));
  }

  /** Makes the disk as good as empty, until the next seal. */
  static void erase(Disk disk) {
    disk.save(NAME, new byte[0]);
  }

  void save(Disk disk) {
    disk.save(
        NAME,
        ByteWriter.encode(out -> {
          out.number(newestSeatMillis);
          out.number(retiredKeys);
          out.number(version);
        }));
  }
}
