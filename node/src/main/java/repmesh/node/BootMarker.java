package repmesh.node;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import org.jspecify.annotations.Nullable;
import repmesh.core.host.SideRecord;
import repmesh.core.roster.Key;
import repmesh.node.logbook.Logbook;

/**
 * A value that lasts as long as this boot of the machine. It is in a file system in memory, so no
 * backup holds it, and it names the boot in case that folder outlives one. Its loss costs only a
 * slower start, so a marker that cannot be kept, or kept from other users, is done without.
 */
public final class BootMarker implements SideRecord {
  private static final Logbook LOG = Logbook.of(BootMarker.class);
  private static final Path BOOT_ID = Path.of("/proc/sys/kernel/random/boot_id");
  private static final String PRIVATE = "rwx------";
  private static final String TIME = ".time";

  private final Path folder;
  private final Path file;
  private final Executor coreThread;

  /** Null once the marker is done without. */
  private byte @Nullable [] bootId;

  private byte @Nullable [] value;

  BootMarker(Path folder, Key id, Executor coreThread) {
    this(folder, id.toString(), coreThread);
  }

  private BootMarker(Path folder, String name, Executor coreThread) {
    this.folder = folder;
    this.file = folder.resolve(name);
    this.coreThread = coreThread;
    try {
      makePrivateFolder();
      byte[] boot = Files.readAllBytes(BOOT_ID);
      byte[] saved = Files.exists(file) ? Files.readAllBytes(file) : new byte[0];
      if (Arrays.equals(Arrays.copyOf(saved, boot.length), boot)) {
        value = Arrays.copyOfRange(saved, boot.length, saved.length);
      }
      bootId = boot;
    } catch (IOException e) {
      giveUp(e);
    }
  }

  /** A second value, for the mesh's time. */
  static BootMarker ofTime(Key id, Executor coreThread) {
    return new BootMarker(folder(), id + TIME, coreThread);
  }

  /** Does to a stopped node what a reboot would. */
  public static void remove(Key id) throws IOException {
    for (String name : List.of(id.toString(), id + TIME)) {
      Files.deleteIfExists(folder().resolve(name));
      Files.deleteIfExists(folder().resolve(name + ".new"));
    }
  }

  /** A service's sandbox keeps nothing in /dev/shm, so systemd gives it a folder under /run. */
  static Path folder() {
    String ofService = System.getenv("RUNTIME_DIRECTORY");
    return Path.of(
        ofService == null ? "/dev/shm" : ofService.split(":", 2)[0],
        "repmesh-" + System.getProperty("user.name"));
  }

  @Override
  public byte @Nullable [] load() {
    return value;
  }

  @Override
  public void save(byte[] next, Runnable whenDurable) {
    value = next;
    byte[] boot = bootId;
    if (boot != null) {
      try {
        write(ByteBuffer.allocate(boot.length + next.length).put(boot).put(next).array());
      } catch (IOException e) {
        // An old marker would vouch for an old tail.
        var _ = file.toFile().delete();
        giveUp(e);
      }
    }
    try {
      coreThread.execute(whenDurable);
    } catch (RejectedExecutionException _) {
      // The node has stopped, so nobody waits.
    }
  }

  @Override
  public @Nullable String failure() {
    return null;
  }

  /** A kill cannot tear so short a write, so only a change of length takes a new file. */
  private void write(byte[] bytes) throws IOException {
    if (file.toFile().length() == bytes.length) {
      Files.write(file, bytes, StandardOpenOption.WRITE, NOFOLLOW_LINKS);
      return;
    }
    Path draft = folder.resolve(file.getFileName() + ".new");
    Files.write(
        draft,
        bytes,
        StandardOpenOption.CREATE,
        StandardOpenOption.TRUNCATE_EXISTING,
        NOFOLLOW_LINKS);
    Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
  }

  private void makePrivateFolder() throws IOException {
    var onlyOwner = PosixFilePermissions.fromString(PRIVATE);
    Files.createDirectories(folder, PosixFilePermissions.asFileAttribute(onlyOwner));
    var found = Files.readAttributes(folder, PosixFileAttributes.class, NOFOLLOW_LINKS);
    if (!found.isDirectory()
        || !found.permissions().equals(onlyOwner)
        || !found.owner().equals(Files.getOwner(Path.of("/proc/self")))) {
      throw new IOException("it is not this user's alone");
    }
  }

  private void giveUp(IOException cause) {
    bootId = null;
    LOG.warn(
        "cannot keep a boot marker in {} ({}), so each start of this node waits for as many seats as after a reboot",
        file,
        cause.getMessage());
  }
}
