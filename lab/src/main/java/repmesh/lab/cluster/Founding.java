package repmesh.lab.cluster;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import repmesh.core.policy.PolicyKeys;
import repmesh.core.roster.Charter;
import repmesh.core.roster.Key;
import repmesh.core.roster.Roster;
import repmesh.core.roster.SignedRoster;
import repmesh.node.config.KeyFile;
import repmesh.node.config.RosterFile;
import repmesh.node.config.RosterRules;
import repmesh.node.config.Settings;
import repmesh.node.config.TextFile;
import repmesh.node.crypto.Ed25519;

/**
 * Writes keys, configs and the first roster. Paths in them are relative, so the folder can move.
 */
final class Founding {
  private static final Set<String> SET_PER_NODE =
      Set.of(
          "key_file",
          "roster_file",
          "invitation_file",
          "data_dir",
          "peers.listen",
          "api.listen",
          "api.tokens");

  private final SecureRandom random = new SecureRandom();
  private final Folder folder;

  Founding(Folder folder) {
    this.folder = folder;
  }

  /** Writes a whole mesh, a place to a seat. */
  List<Member> found(Layout layout, List<Place> places) {
    Settings settings = settings(layout);
    var members = new ArrayList<Member>();
    var founders = new ArrayList<Roster.Applicant>();
    for (int i = 0; i < places.size(); i++) {
      Seat seat = layout.seats().get(i);
      Ed25519 key = Ed25519.generate();
      members.add(writeNode(seat, key, places.get(i), settings));
      founders.add(
          new Roster.Applicant(key.key(), seat.name(), seat.site(), places.get(i).peerAddress()));
    }
    writeRoster(founders, layout);
    return members;
  }

  Member writeNode(Seat seat, Ed25519 key, Place place, Settings settings) {
    String name = seat.name();
    String token = newToken();
    try {
      Files.createDirectories(folder.data(name));
    } catch (IOException e) {
      throw new ClusterException("make the folder of " + name, e);
    }
    KeyFile.write(folder.key(name), key);
    if (!place.host().startsWith("127.")) {
      // A driver on another host must reach the API, and a cluster has no secrets to keep.
      settings.override(List.of("api.plain_off_loopback=true"));
    }
    settings
        .set("key_file", folder.node(name).relativize(folder.key(name)).toString())
        .set("roster_file", folder.node(name).relativize(folder.roster()).toString())
        .set("data_dir", folder.node(name).relativize(folder.data(name)).toString())
        .set("peers.listen", place.listenOn(place.peerPort()))
        .set("api.listen", place.listenOn(place.apiPort()))
        .set("api.tokens", List.of(token))
        .write(folder.config(name));
    URI api = URI.create("http://" + place.apiAddress());
    return new Member(
        name, seat.site(), key.key().toString(), 0, api, token, place.host(), folder.data(name));
  }

  Settings settingsOf(String name) {
    return TextFile.read("config", folder.config(name), Settings::parse);
  }

  private String newToken() {
    byte[] bytes = new byte[16];
    random.nextBytes(bytes);
    return HexFormat.of().formatHex(bytes);
  }

  private static Settings settings(Layout layout) {
    var settings = new Settings();
    layout
        .settings()
        .forEach((key, value) -> {
          if (SET_PER_NODE.contains(key)) {
            throw new ClusterException(key + " cannot be set: the cluster sets it per node");
          }
          if (!RosterRules.ROSTER_ONLY.contains(key)) {
            settings.override(List.of(key + "=" + value));
          }
        });
    return settings;
  }

  private PolicyKeys writePolicyKeys() {
    var keys = new ArrayList<PolicyKeys.Named>();
    for (String name :
        Stream.concat(Folder.POLICY_KEYS.stream(), Stream.of(Folder.ON_CALL_KEY)).toList()) {
      Ed25519 key = Ed25519.generate();
      KeyFile.write(folder.policyKey(name), key);
      keys.add(new PolicyKeys.Named(name, key.key(), name.equals(Folder.ON_CALL_KEY)));
    }
    return new PolicyKeys(keys, Folder.SIGNATURES_NEEDED, 0, true);
  }

  private void writeRoster(List<Roster.Applicant> founders, Layout layout) {
    List<Ed25519> signers =
        Stream.generate(Ed25519::generate).limit(Folder.ENROLMENT_KEYS).toList();
    List<Key> keys = signers.stream().map(Ed25519::key).toList();
    var charter = new Charter("cluster", keys, Folder.SIGNATURES_NEEDED);

    try {
      Files.createDirectory(folder.enrolment());
      Files.createDirectory(folder.policy());
    } catch (IOException e) {
      throw new ClusterException("make a folder for the operators' keys", e);
    }
    List<String> rules =
        Stream.concat(RosterRules.NAMES.stream(), RosterRules.ROSTER_ONLY.stream())
            .filter(layout.settings()::containsKey)
            .map(name -> name + "=" + layout.settings().get(name))
            .toList();
    Roster set = writePolicyKeys().applyTo(RosterRules.set(Roster.found(charter, founders), rules));
    SignedRoster roster = SignedRoster.unsigned(new Roster(charter, 1, set.rows(), set.settings()));
    for (int i = 0; i < signers.size(); i++) {
      KeyFile.write(folder.enrolmentKey(i), signers.get(i));
      roster = roster.signedBy(signers.get(i));
    }
    RosterFile.write(folder.roster(), roster);
  }
}
