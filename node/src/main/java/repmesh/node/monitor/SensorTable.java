package repmesh.node.monitor;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.ByteReader;
import repmesh.core.status.HostHealth;
import repmesh.node.config.ConfigException;
import repmesh.node.config.TextFile;
import repmesh.node.logbook.Logbook;

/**
 * When each of this node's sensors last called. Their names are saved, so that one which does not
 * return from a reboot is missed. For one thread.
 */
public final class SensorTable implements AutoCloseable {
  static final int MAX_SENSORS = 64;
  private static final Logbook LOG = Logbook.of(SensorTable.class);
  private static final String NAME = "[!-~]{1,200}";

  private record Call(long atMillis, long records, long lastRecordMillis) {}

  private final Path file;
  private final LongSupplier uptimeMillis;
  private final Map<String, Call> calls = new TreeMap<>();

  /** Only the newest list waits for the disk. */
  private final ExecutorService saver =
      new ThreadPoolExecutor(
          0,
          1,
          1,
          TimeUnit.SECONDS,
          new ArrayBlockingQueue<>(1),
          Thread.ofPlatform().name("sensors").daemon().factory(),
          new ThreadPoolExecutor.DiscardOldestPolicy());

  /** The saved sensors count as having called just now. */
  public SensorTable(Path file, LongSupplier uptimeMillis) {
    this.file = file;
    this.uptimeMillis = uptimeMillis;
    var start = new Call(uptimeMillis.getAsLong(), 0, uptimeMillis.getAsLong());
    try {
      if (Files.exists(file)) {
        TextFile.read("list of sensors", file, String::lines)
            .filter(name -> name.matches(NAME))
            .limit(MAX_SENSORS)
            .forEach(name -> calls.put(name, start));
      }
    } catch (ConfigException e) {
      LOG.warn("{}", String.valueOf(e.getMessage()));
    }
  }

  public static String checkedName(String name) {
    ByteReader.require(name.matches(NAME), "a name is 1 to 200 ASCII characters, with no space");
    return name;
  }

  /** Takes a sensor's count of the records that it has read, and tells whether there was room. */
  public boolean called(String name, long records) {
    Call last = calls.get(name);
    if (last == null && calls.size() >= MAX_SENSORS) {
      return false;
    }
    long nowMillis = uptimeMillis.getAsLong();
    // A sensor that has restarted counts from 0 again.
    long lastRecordMillis =
        last == null || (records != last.records && records > 0)
            ? nowMillis
            : last.lastRecordMillis;
    calls.put(name, new Call(nowMillis, records, lastRecordMillis));
    if (last == null) {
      save();
    }
    return true;
  }

  /** Tells whether it was known. */
  public boolean forget(String name) {
    boolean wasKnown = calls.remove(name) != null;
    if (wasKnown) {
      save();
    }
    return wasKnown;
  }

  public Map<String, HostHealth.SensorAges> ages() {
    long nowMillis = uptimeMillis.getAsLong();
    var ages = new TreeMap<String, HostHealth.SensorAges>();
    calls.forEach((name, call) ->
        ages.put(
            name,
            new HostHealth.SensorAges(
                (nowMillis - call.atMillis) / 1_000, (nowMillis - call.lastRecordMillis) / 1_000)));
    return ages;
  }

  /** So that a sensor which lives does not hide one that has died. Null if there is none. */
  public HostHealth.@Nullable SensorAges worst() {
    return ages().values().stream()
        .reduce((a, b) ->
            new HostHealth.SensorAges(
                Math.max(a.silentSeconds(), b.silentSeconds()),
                Math.max(a.idleSeconds(), b.idleSeconds())))
        .orElse(null);
  }

  @Override
  public void close() {
    saver.shutdown();
  }

  private void save() {
    String text = String.join("\n", calls.keySet()) + "\n";
    saver.execute(() -> {
      try {
        TextFile.replace("list of sensors", file, text);
      } catch (ConfigException e) {
        LOG.warn("{}", String.valueOf(e.getMessage()));
      }
    });
  }
}
