package repmesh.node.api;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.regex.Pattern;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.jspecify.annotations.Nullable;
import org.tukaani.xz.XZInputStream;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.host.Clock;
import repmesh.core.host.KeyFolder;
import repmesh.core.host.Machine;
import repmesh.core.host.SideRecord;
import repmesh.core.migration.HeadsMerge;
import repmesh.core.roster.Key;
import repmesh.core.roster.Roster;
import repmesh.core.roster.SignedRoster;
import repmesh.node.FolderMigration;
import repmesh.node.Node;
import repmesh.node.StartCheck;
import repmesh.node.Tap;
import repmesh.node.config.Config;
import repmesh.node.config.KeyFile;
import repmesh.node.config.RosterFile;
import repmesh.node.config.RosterRules;
import repmesh.node.config.Settings;
import repmesh.node.crypto.Ed25519;
import repmesh.node.http.RawClient;
import repmesh.node.store.FileDisk;
import repmesh.testing.Loopback;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Real nodes on an old version's folders and configs: seven seats and a guest. Their clocks go on
 * from that version's stop, and a new roster states their rules and moves them to free ports.
 */
final class RecordedMesh implements AutoCloseable, Tap {
  static final int NODES = 8;

  /** The disk version, and the commit where two releases wrote it. */
  static final List<String> RELEASES = List.of("6", "7", "8", "9-32a8cf83", "9-44783acd");

  private static final long DOWN_MILLIS = 300_000;

  private final List<Config> configs = new ArrayList<>();
  private final Map<Integer, Node> running = new TreeMap<>();
  private final long clockBackMillis;

  RecordedMesh(Path folder, double stoppedSeconds) throws IOException {
    clockBackMillis = System.currentTimeMillis() - (long) (stoppedSeconds * 1_000) - DOWN_MILLIS;
    Path rosterFile = folder.resolve("roster.json");
    Roster roster =
        RosterRules.set(RosterFile.read(rosterFile).roster(), List.of("verdict_life_seconds=60"));
    for (int node = 0; node < NODES; node++) {
      boolean isSeat = node < roster.seatCount();
      String name = isSeat ? "sensor-" + node : "guest-0";
      InetSocketAddress free = SmallMesh.freeAddress(Loopback.host(node + 1));
      String address = free.getHostString() + ":" + free.getPort();
      roster = isSeat ? roster.move(name, address) : roster;
      Path home = folder.resolve("nodes").resolve(name);
      configs.add(
          Settings.parse(Files.readString(home.resolve("node.toml")))
              .set("peers.listen", address)
              .set("api.listen", "127.0.0.1:0")
              .set("api.tokens", List.of(RawClient.TOKEN))
              .check(home));
    }
    SignedRoster signed = SignedRoster.unsigned(roster);
    for (int key = 0; key < 3; key++) {
      signed = signed.signedBy(KeyFile.read(folder.resolve("enrolment/" + key + ".key")));
    }
    RosterFile.write(rosterFile, signed);
    redateLedgers(folder);
  }

  /** Returns what the old version's clients were told. */
  static JsonNode unpack(String name, Path folder) throws IOException {
    try (var zip =
        new ZipInputStream(
            new XZInputStream(RecordedMesh.class.getResourceAsStream(name + ".zip.xz")))) {
      for (ZipEntry entry; (entry = zip.getNextEntry()) != null; ) {
        Path file = folder.resolve(entry.getName());
        Files.createDirectories(file.getParent());
        Files.copy(zip, file);
        Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-------"));
      }
    }
    return new JsonMapper().readTree(folder.resolve("expected.json"));
  }

  Path data(int node) {
    return configs.get(node).dataDir();
  }

  Key id(int node) {
    return KeyFile.read(configs.get(node).keyFile()).key();
  }

  CheckedClient client(int node) {
    return new CheckedClient(Objects.requireNonNull(running.get(node)).apiAddress());
  }

  void wipe(int node) throws IOException {
    Files.move(data(node), data(node).resolveSibling("lost"));
  }

  /** As an operator does, from those nodes' folders and for all. */
  void mergeHeads(List<Integer> nodes) throws IOException {
    var merge =
        new HeadsMerge(
            RosterFile.read(configs.getFirst().rosterFile()).roster(), Ed25519.verifier());
    for (int node : nodes) {
      merge.add("node " + node, FolderMigration.headsOf(configs.get(node)));
    }
    byte[] merged = ByteWriter.encode(merge.result(Set.of())::write);
    for (Config config : configs) {
      Path file = FolderMigration.headsFile(config.keyFile());
      Files.createDirectories(file.getParent());
      Files.write(file, merged);
    }
  }

  /** It may have renamed its store, and left half a new file beside its key. */
  void crashInTheUpgrade(int node, boolean hasStore) throws IOException {
    if (hasStore) {
      FileDisk.open(data(node), Runnable::run).close();
    }
    Path beside = Files.createDirectories(configs.get(node).keyFile().resolveSibling("last-seal"));
    Files.write(beside.resolve(id(node) + ".new"), new byte[100]);
  }

  void start(int node) throws IOException {
    StartCheck.run(configs.get(node));
    running.put(node, Node.start(configs.get(node), this));
  }

  @Override
  public Machine machine(Machine real, Executor coreThread) {
    KeyFolder key = real.keyFolder();
    return new Machine(
        new EarlierClock(real.clock(), clockBackMillis),
        real.links(),
        real.disk(),
        real.claims(),
        new KeyFolder(
            key.tail(),
            key.marks(),
            key.keptPages(),
            key.requestKeys(),
            key.rosterInForce(),
            key.certifiedTime(),
            key.policy(),
            key.history(),
            key.claims(),
            new NoBootMarker(coreThread),
            new NoBootMarker(coreThread)),
        real.signer(),
        real.verifier(),
        real.tagging(),
        real.random());
  }

  @Override
  public void close() {
    running.values().forEach(Node::close);
  }

  /** Enforcers go by the machine's clock, by which their leases would have run out. */
  private void redateLedgers(Path folder) throws IOException {
    try (var files = Files.walk(folder)) {
      for (Path ledger :
          files.filter(it -> it.getFileName().toString().contains("enforced-")).toList()) {
        Files.writeString(
            ledger,
            Pattern.compile("@([0-9]+)")
                .matcher(Files.readString(ledger))
                .replaceAll(time -> "@" + (Long.parseLong(time.group(1)) + clockBackMillis)));
      }
    }
  }

  private record EarlierClock(Clock real, long backMillis) implements Clock {
    @Override
    public long uptimeMillis() {
      return real.uptimeMillis();
    }

    @Override
    public long wallMillis() {
      return real.wallMillis() - backMillis;
    }
  }

  /** Every run of a test has the same keys, and would find the markers of the last. */
  private record NoBootMarker(Executor coreThread) implements SideRecord {
    @Override
    public byte @Nullable [] load() {
      return null;
    }

    @Override
    public void save(byte[] value, Runnable whenDurable) {
      coreThread.execute(whenDurable);
    }

    @Override
    public @Nullable String failure() {
      return null;
    }
  }
}
