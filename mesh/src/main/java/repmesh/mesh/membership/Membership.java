package repmesh.mesh.membership;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.roster.Directory;
import repmesh.core.roster.Invitation;
import repmesh.core.roster.Key;
import repmesh.core.roster.Roster;
import repmesh.core.roster.SignedRoster;
import repmesh.mesh.host.Diagnostics;
import repmesh.mesh.host.Machine;
import repmesh.mesh.host.Peers;
import repmesh.mesh.host.Signatures;
import repmesh.mesh.log.ForkProof;
import repmesh.mesh.log.Heartbeat;
import repmesh.mesh.log.Sections;

/** Who exists and who counts. Rosters, invitations and fork proofs spread from here. */
@SuppressWarnings("UnusedVariable") // Outline only.
public final class Membership {
  private final SavedMembership saved;

  /**
   * @param isReadyFor whether this node holds the mesh's history, so that the roster may count on
   *     it
   * @param changed is told when the directory, a roster below or the forkers have changed. Never
   *     from here
   */
  public Membership(
      SavedMembership saved,
      Machine machine,
      Peers peers,
      Signatures signatures,
      Diagnostics diagnostics,
      Predicate<Roster> isReadyFor,
      Runnable changed) {
    this.saved = saved;
  }

  /** Everyone in the newest roster, in force or not, and the guests. For keys, links and cells. */
  public Directory directory() {
    return saved.directory();
  }

  /**
   * The roster in force, whose seats are the N. It may have keys that the directory has retired.
   */
  public Roster inForce() {
    return saved.directory().roster();
  }

  /** The roster that the mesh has replaced within the last 10 s. It still certifies. */
  public @Nullable Roster outgoing() {
    return null;
  }

  /** The newest roster that this node holds. */
  public SignedRoster newest() {
    return saved.roster();
  }

  /** Why the newest roster is not in force, in words for an operator, or null if it is. */
  public @Nullable String waitsFor() {
    return null;
  }

  /** Whether this node has a roster as new as that of the heartbeat's signer. */
  public boolean holdsRosterOf(Heartbeat heartbeat) {
    Long version = heartbeat.sections().get(Sections.Tag.MEMBERSHIP, ByteReader::number);
    return version == null || version <= newest().roster().version();
  }

  public boolean hasForked(int reporter) {
    return false;
  }

  public List<Integer> forkers() {
    return List.of();
  }

  /** Checks a proof that this node has put together, and then keeps and spreads it. */
  public void prove(ForkProof proof) {}

  /** Takes a newer roster, or throws {@code RefusedException}. Answers once it is on the disk. */
  public void enrol(SignedRoster next, long nowMillis, Consumer<SignedRoster> done) {}

  /** Sponsors a guest, or throws {@code RefusedException}. Answers once that is on the disk. */
  public void invite(Key guest, String name, Consumer<Invitation> done) {}

  public void heard(Heartbeat heartbeat) {}

  public byte[] section() {
    return ByteWriter.encode(out -> out.number(newest().roster().version()));
  }

  public void linkUp(int peer) {}

  /** {@code nowMillis} is only the machine's guess unless the time {@code isKnown}. */
  public void tick(long nowMillis, boolean isKnown) {}
}
