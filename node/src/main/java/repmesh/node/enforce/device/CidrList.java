package repmesh.node.enforce.device;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import repmesh.core.bytes.MalformedException;
import repmesh.core.log.Prefix;
import repmesh.node.config.Enforcing;
import repmesh.node.config.TextFile;

/**
 * A file with a line for each prefix, in order. It is replaced whole, so a reader never sees half.
 */
public final class CidrList implements Device {
  /** Each change rewrites the file, and its reader may be slower still. */
  private static final int REST_PER_WORK = 4;

  private static final long LEAST_REST_MILLIS = 100;

  private final Enforcing.ToList target;
  private final String before;
  private final String after;
  private final Set<Prefix> listed = new TreeSet<>();
  private boolean dirty;
  private long writeAtMillis;

  public CidrList(Enforcing.ToList target) {
    int place = target.line().indexOf("{}");
    this.target = target;
    this.before = target.line().substring(0, place);
    this.after = target.line().substring(place + 2);
  }

  @Override
  public void open(long nowMillis) throws IOException {
    // What is known already stays, or a file that was deleted would come back short.
    if (listed.isEmpty() && Files.exists(target.file())) {
      try {
        new String(Files.readAllBytes(target.file()), UTF_8).lines().forEach(this::inherit);
      } catch (IOException e) {
        throw new IOException(TextFile.failure("read the list", target.file(), e).getMessage(), e);
      }
    }
    dirty = true;
    writeAtMillis = nowMillis;
  }

  @Override
  public void change(List<Prefix> added, List<Prefix> removed, long nowMillis) {
    added.forEach(prefix -> dirty |= listed.add(prefix));
    removed.forEach(prefix -> dirty |= listed.remove(prefix));
  }

  @Override
  public void sweep(Collection<Prefix> wanted) {
    dirty |= listed.retainAll(wanted);
  }

  @Override
  public Optional<List<Prefix>> read() {
    return Optional.of(List.copyOf(listed));
  }

  @Override
  public long tend(long nowMillis) throws IOException {
    if (nowMillis >= writeAtMillis && (dirty || !Files.exists(target.file()))) {
      long startMillis = Uptime.millis();
      write();
      if (!target.reload().isEmpty()) {
        Program.run(target.reload());
      }
      dirty = false;
      long tookMillis = Uptime.millis() - startMillis;
      writeAtMillis = nowMillis + Math.max(LEAST_REST_MILLIS, (1 + REST_PER_WORK) * tookMillis);
    }
    return dirty ? writeAtMillis : Long.MAX_VALUE;
  }

  @Override
  public void close() {}

  private void inherit(String line) {
    int end = line.length() - after.length();
    if (line.startsWith(before) && line.endsWith(after) && before.length() < end) {
      try {
        listed.add(Prefix.parse(line.substring(before.length(), end)));
      } catch (MalformedException _) {
        // The file is the node's alone, so a line that it did not write goes.
      }
    }
  }

  private void write() throws IOException {
    Path next = target.file().resolveSibling("." + target.file().getFileName() + ".new");
    try {
      try (Writer out = Files.newBufferedWriter(next, UTF_8)) {
        for (Prefix prefix : listed) {
          out.write(before + prefix + after + "\n");
        }
      }
      Files.setPosixFilePermissions(next, PosixFilePermissions.fromString("rw-r--r--"));
      Files.move(next, target.file(), StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException e) {
      throw new IOException(TextFile.failure("write the list", target.file(), e).getMessage(), e);
    }
  }
}
