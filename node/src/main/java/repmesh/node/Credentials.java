package repmesh.node;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import repmesh.core.roster.Invitation;
import repmesh.core.roster.RefusedException;
import repmesh.core.roster.SignedRoster;
import repmesh.core.roster.Verifier;
import repmesh.node.config.Config;
import repmesh.node.config.ConfigException;
import repmesh.node.config.InvitationFile;
import repmesh.node.config.KeyFile;
import repmesh.node.config.RosterFile;
import repmesh.node.crypto.Ed25519;

/** The files that say who a node is, and of which mesh. */
record Credentials(Ed25519 key, SignedRoster roster, @Nullable Invitation invitation) {
  /** Whether the key has a place is for the core to say: its disk may hold a newer roster. */
  static Credentials read(Config config, Verifier verifier) {
    Ed25519 key = KeyFile.read(config.keyFile());
    SignedRoster roster = RosterFile.read(config.rosterFile());
    try {
      roster.check(verifier);
    } catch (RefusedException e) {
      throw new ConfigException(config.rosterFile() + ": " + e.getMessage());
    }
    Path file = config.invitationFile();
    Invitation invitation = file == null ? null : InvitationFile.read(file);
    if (invitation != null && !invitation.key().equals(key.key())) {
      throw new ConfigException(
          "%s invites the key %s, but this node's is %s"
              .formatted(file, invitation.key(), key.key()));
    }
    return new Credentials(key, RosterCopy.orGiven(config, roster, verifier), invitation);
  }

  /** For when the core will not have these files. */
  static ConfigException explain(RefusedException refusal) {
    return new ConfigException(
        refusal.getMessage() + "; check that key_file is this node's, and roster_file the newest");
  }
}
