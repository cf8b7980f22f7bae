package repmesh.lab.cluster;

import org.jspecify.annotations.Nullable;
import repmesh.core.roster.Invitation;
import repmesh.node.config.InvitationFile;
import repmesh.node.config.KeyFile;
import repmesh.node.config.Settings;
import repmesh.node.crypto.Ed25519;

/** Sets up the keys that join after the founding. It starts nothing, and signs no roster. */
final class Newcomers {
  private final Folder folder;
  private final Founding founding;

  Newcomers(Folder folder, Founding founding) {
    this.folder = folder;
    this.founding = founding;
  }

  /** Asks the running sponsor for an invitation. The guest gets the sponsor's settings. */
  Member invite(Manifest manifest, String sponsorName, String name) {
    Member sponsor = manifest.member(sponsorName);
    var seat = new Seat(name, sponsor.site());
    Place place = placeFor(manifest, seat, sponsor);
    Ed25519 key = Ed25519.generate();
    Invitation invitation =
        InvitationFile.parse(new Api(sponsor).invite(key.key().toString(), name));
    Settings settings = founding.settingsOf(sponsorName);
    settings.set("invitation_file", folder.invitation(name).getFileName().toString());
    manifest.put(founding.writeNode(seat, key, place, settings));
    InvitationFile.write(folder.invitation(name), invitation);
    return manifest.member(name);
  }

  Member prepare(Manifest manifest, Seat seat) {
    Settings settings = founding.settingsOf(manifest.members().getFirst().name());
    manifest.put(
        founding.writeNode(seat, Ed25519.generate(), placeFor(manifest, seat, null), settings));
    return manifest.member(seat.name());
  }

  Member rekey(Manifest manifest, String name) {
    Ed25519 key = Ed25519.generate();
    Folder.deleteTree(folder.key(name));
    KeyFile.write(folder.key(name), key);
    manifest.put(manifest.member(name).withId(key.key().toString()));
    return manifest.member(name);
  }

  /** In a mesh over many hosts, a guest runs on its sponsor's. */
  private static Place placeFor(Manifest manifest, Seat seat, @Nullable Member sponsor) {
    if (manifest.has(seat.name())) {
      throw new ClusterException("the cluster already has a node named " + seat.name());
    }
    if (sponsor == null || manifest.isOnOneMachine()) {
      return manifest.subnet().place(manifest.members().size());
    }
    String host = sponsor.address();
    long there = manifest.members().stream().filter(node -> node.address().equals(host)).count();
    return Hosts.place(host, (int) there);
  }
}
