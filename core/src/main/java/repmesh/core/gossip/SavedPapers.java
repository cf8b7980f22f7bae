package repmesh.core.gossip;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import repmesh.core.host.Disk;
import repmesh.core.log.ForkProof;
import repmesh.core.log.SealedHeader;
import repmesh.core.log.WentBack;
import repmesh.core.roster.Invitation;
import repmesh.core.roster.Reporter;
import repmesh.core.roster.SignedRoster;
import repmesh.core.wire.Message.Papers;
import repmesh.core.wire.Wire;

/**
 * The papers on the disk. Liars choose their size, and a value has a limit, so there can be
 * several. A paper stays in its value, so a crash between two of them loses none that was saved
 * before.
 */
public final class SavedPapers {
  static final int INVITATIONS_PER_VALUE = 32_768;
  static final int ROWS_PER_VALUE = 1_024;

  private static final String INVITATIONS = "invitations-";
  private static final String FORKS = "forks-";

  /** Apart from the rest, which an earlier version can then still read. */
  private static final String WENT_BACK = "went-back";

  private SavedPapers() {}

  /** All of them as one Papers message, or null if none were saved. */
  public static byte @Nullable [] load(Disk disk) {
    byte[] bytes = disk.load(Registry.NAME);
    if (bytes == null) {
      return null;
    }
    Papers first = (Papers) Wire.decode(bytes);
    var invitations = new ArrayList<>(first.invitations());
    var forks = new ArrayList<>(first.forks());
    var setBacks = new ArrayList<>(first.setBacks());
    int rows = first.roster() == null ? 0 : first.roster().roster().rows().size();
    // Their order counts, and twins come last.
    int at = Math.min(invitations.size(), INVITATIONS_PER_VALUE);
    for (int value = 1; value * INVITATIONS_PER_VALUE < rows * Reporter.GUESTS_PER_SEAT; value++) {
      List<Invitation> more = read(disk, INVITATIONS + value).invitations();
      invitations.addAll(at, more);
      at += more.size();
    }
    for (int value = 1; value * ROWS_PER_VALUE < rows; value++) {
      Papers more = read(disk, FORKS + value);
      invitations.addAll(more.invitations());
      forks.addAll(more.forks());
      setBacks.addAll(more.setBacks());
    }
    return Wire.encode(new Papers(first.roster(), invitations, forks, setBacks));
  }

  /** Each of the {@code twins} goes with one of the forks. */
  static void save(
      Disk disk,
      SignedRoster roster,
      List<Invitation> invitations,
      List<Invitation> twins,
      List<ForkProof> forks,
      List<SealedHeader> setBacks) {
    for (int from = INVITATIONS_PER_VALUE;
        from < invitations.size();
        from += INVITATIONS_PER_VALUE) {
      disk.save(
          INVITATIONS + from / INVITATIONS_PER_VALUE,
          Wire.encode(new Papers(null, valueFrom(invitations, from), List.of())));
    }
    Map<Integer, Papers> values = new TreeMap<>();
    values.put(
        0,
        new Papers(
            roster,
            new ArrayList<>(valueFrom(invitations, 0)),
            new ArrayList<>(),
            new ArrayList<>()));
    twins.forEach(twin -> valueOf(values, twin.number()).invitations().add(twin));
    forks.forEach(proof -> valueOf(values, proof.reporter()).forks().add(proof));
    setBacks.forEach(page -> valueOf(values, page.header().reporter()).setBacks().add(page));
    values.forEach((value, papers) ->
        disk.save(value == 0 ? Registry.NAME : FORKS + value, Wire.encode(papers)));
  }

  static List<WentBack> loadWentBack(Disk disk) {
    return read(disk, WENT_BACK).wentBack();
  }

  static void saveWentBack(Disk disk, List<WentBack> words) {
    if (!words.isEmpty()) {
      disk.save(WENT_BACK, Wire.encode(new Papers(null, List.of(), List.of(), List.of(), words)));
    }
  }

  private static List<Invitation> valueFrom(List<Invitation> all, int from) {
    return all.subList(from, Math.min(all.size(), from + INVITATIONS_PER_VALUE));
  }

  private static Papers valueOf(Map<Integer, Papers> values, int reporter) {
    int row =
        Reporter.isGuest(reporter)
            ? (reporter - Reporter.FIRST_GUEST) / Reporter.GUESTS_PER_SEAT
            : reporter;
    return values.computeIfAbsent(
        row / ROWS_PER_VALUE,
        _ -> new Papers(null, new ArrayList<>(), new ArrayList<>(), new ArrayList<>()));
  }

  private static Papers read(Disk disk, String name) {
    byte[] bytes = disk.load(name);
    return bytes == null ? new Papers(null, List.of(), List.of()) : (Papers) Wire.decode(bytes);
  }
}
