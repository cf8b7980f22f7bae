package repmesh.core.legacy;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.ByteReader;
import repmesh.core.roster.Invitation;
import repmesh.core.roster.Reporter;
import repmesh.core.roster.SignedRoster;

/**
 * The roster, the invitations and the fork proofs of an upgraded folder.
 *
 * @param invitations in the order in which they came. A number has two if a sponsor lied
 */
public record LegacyMembers(
    @Nullable SignedRoster roster, List<Invitation> invitations, List<LegacyFork> forks) {
  private static final int INVITATIONS_PER_VALUE = 32_768;
  private static final int ROWS_PER_VALUE = 1_024;

  /** Two headers that conflict. */
  public record LegacyFork(LegacySeal first, LegacySeal second) {}

  public static LegacyMembers in(LegacyValues values) {
    LegacyMembers all = read(values.open("papers"));
    for (int i = 1; i * INVITATIONS_PER_VALUE < all.rows() * Reporter.GUESTS_PER_SEAT; i++) {
      all.invitations.addAll(
          Math.min(all.invitations.size(), i * INVITATIONS_PER_VALUE),
          read(values.open("invitations-" + i)).invitations);
    }
    for (int i = 1; i * ROWS_PER_VALUE < all.rows(); i++) {
      LegacyMembers more = read(values.open("forks-" + i));
      all.invitations.addAll(more.invitations);
      all.forks.addAll(more.forks);
    }
    return all;
  }

  /** All who can have written before the upgrade. */
  public IntStream reporters() {
    return IntStream.concat(
        IntStream.range(0, rows()), invitations.stream().mapToInt(Invitation::number));
  }

  private int rows() {
    return roster == null ? 0 : roster.roster().rows().size();
  }

  private static LegacyMembers read(@Nullable ByteReader in) {
    if (in == null) {
      return new LegacyMembers(null, List.of(), List.of());
    }
    in.skip(1);
    return new LegacyMembers(
        in.optional(SignedRoster::read),
        new ArrayList<>(in.list(in.remaining(), Invitation::read)),
        new ArrayList<>(
            in.list(
                in.remaining(),
                it -> new LegacyFork(LegacySeal.readSingle(it), LegacySeal.read(it)))));
  }
}
