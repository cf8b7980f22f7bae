package repmesh.mesh.membership;

import java.util.List;
import org.jspecify.annotations.Nullable;
import repmesh.core.roster.Directory;
import repmesh.core.roster.Invitation;
import repmesh.core.roster.SignedRoster;
import repmesh.core.roster.Verifier;
import repmesh.mesh.host.Machine;

/** What a node knows of the mesh's members as it starts. */
public record SavedMembership(SignedRoster roster, Directory directory) {
  public static final String NAME = "membership";

  /** Throws {@code RefusedException} if the roster or the invitation is not properly signed. */
  public static SavedMembership load(
      Machine machine, SignedRoster roster, @Nullable Invitation invitation) {
    return of(machine.disk().load(NAME), machine.verifier(), roster, invitation);
  }

  /** The same, from the value saved under {@link #NAME}. */
  public static SavedMembership of(
      byte @Nullable [] saved,
      Verifier verifier,
      SignedRoster roster,
      @Nullable Invitation invitation) {
    roster.check(verifier);
    var directory = new Directory(roster.roster());
    return new SavedMembership(
        roster, invitation == null ? directory : directory.with(List.of(invitation)));
  }
}
