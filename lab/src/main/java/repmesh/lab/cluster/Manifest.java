package repmesh.lab.cluster;

import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.net.URI;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** The content of {@code cluster.json}. Readers need no lock, since the file is replaced whole. */
final class Manifest {
  /** A file lock keeps other processes out, but not other threads. */
  private static final Object THREADS = new Object();

  private final Map<String, Member> members = new LinkedHashMap<>();
  private final @Nullable Subnet subnet;
  private final List<String> jvmFlags;

  /** A mesh that is spread over hosts has no {@code subnet}. */
  Manifest(@Nullable Subnet subnet, List<String> jvmFlags) {
    this.subnet = subnet;
    this.jvmFlags = jvmFlags;
  }

  static Manifest read(Folder folder) {
    try {
      JsonNode json = JsonMapper.shared().readTree(Files.readAllBytes(folder.manifest()));
      var manifest =
          new Manifest(
              json.has("subnet") ? new Subnet(json.get("subnet").asInt()) : null,
              json.path("jvm_flags").valueStream().map(JsonNode::asString).toList());
      json.required("nodes").forEach(row -> manifest.put(member(row, folder)));
      return manifest;
    } catch (IOException e) {
      throw new ClusterException("read the cluster", e);
    } catch (JacksonException e) {
      throw new ClusterException(folder.manifest() + " is damaged: " + e.getOriginalMessage());
    }
  }

  /**
   * Lets {@code change} edit the manifest while nobody else can. What it did before a failure is
   * saved too, so that no process goes unlisted.
   */
  static <T> T update(Folder folder, Function<Manifest, T> change) {
    synchronized (THREADS) {
      try (var file =
              FileChannel.open(folder.lock(), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
          FileLock _ = file.lock()) {
        Manifest manifest = read(folder);
        try {
          return change.apply(manifest);
        } finally {
          manifest.write(folder);
        }
      } catch (IOException e) {
        throw new ClusterException("lock the cluster", e);
      }
    }
  }

  void write(Folder folder) {
    ObjectNode json = JsonMapper.shared().createObjectNode();
    ArrayNode rows = json.putArray("nodes");
    members.values().forEach(member -> write(member, rows.addObject()));
    if (subnet != null) {
      json.put("subnet", subnet.number());
    }
    jvmFlags.forEach(json.putArray("jvm_flags")::add);
    try {
      // A temporary file is for its owner's eyes only, as the tokens need.
      Path next = Files.createTempFile(folder.nodes(), "cluster", ".json");
      Files.writeString(next, json.toPrettyString() + "\n", WRITE, SYNC);
      Files.move(next, folder.manifest(), StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException e) {
      throw new ClusterException("write " + folder.manifest(), e);
    }
  }

  List<Member> members() {
    return List.copyOf(members.values());
  }

  List<Member> members(Collection<String> names) {
    return names.stream().distinct().map(this::member).toList();
  }

  Member member(String name) {
    Member member = members.get(name);
    if (member == null) {
      throw new ClusterException(
          "the cluster has no node named %s; `cluster status` lists them".formatted(name));
    }
    return member;
  }

  boolean has(String name) {
    return members.containsKey(name);
  }

  void put(Member member) {
    members.put(member.name(), member);
  }

  boolean isOnOneMachine() {
    return subnet != null;
  }

  Subnet subnet() {
    if (subnet == null) {
      throw new ClusterException("this works only on a cluster that `cluster up` made");
    }
    return subnet;
  }

  List<String> jvmFlags() {
    return jvmFlags;
  }

  private static Member member(JsonNode row, Folder folder) {
    return new Member(
        row.required("name").asString(),
        row.required("site").asString(),
        row.required("id").asString(),
        row.required("pid").asLong(),
        URI.create(row.required("api").asString()),
        row.required("token").asString(),
        row.required("address").asString(),
        folder.dir().resolve(row.required("data").asString()));
  }

  private static void write(Member member, ObjectNode row) {
    row.put("name", member.name())
        .put("site", member.site())
        .put("id", member.id())
        .put("pid", member.pid())
        .put("api", member.api().toString())
        .put("token", member.token())
        .put("address", member.address())
        .put("data", member.data().toString());
  }
}
