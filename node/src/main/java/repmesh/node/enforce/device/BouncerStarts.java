package repmesh.node.enforce.device;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import repmesh.node.config.ConfigException;
import repmesh.node.config.TextFile;
import repmesh.node.logbook.Logbook;

/**
 * How often each client has started, and whether on a used connection, which proves a proxy.
 * Nothing else shows replicas behind one, and they do not start again when the node does.
 */
public final class BouncerStarts {
  private static final Logbook LOG = Logbook.of(BouncerStarts.class);
  private static final Pattern LINE = Pattern.compile("(?m)^(\\d{1,3}) (true|false) (.+)$");
  private static final int MOST_STARTS = 256;
  private static final int MOST_CLIENTS = 4_096;

  record Seen(int starts, boolean isPooled) {}

  private final SequencedMap<String, Seen> byClient = new TreeMap<>();
  private final Executor disk;
  private final Consumer<String> store;
  private boolean isSaveDue;

  BouncerStarts(String saved, Executor disk, Consumer<String> store) {
    this.disk = disk;
    this.store = store;
    LINE.matcher(saved)
        .results()
        .forEach(it ->
            byClient.put(
                it.group(3),
                new Seen(Integer.parseInt(it.group(1)), Boolean.parseBoolean(it.group(2)))));
  }

  /** A failure of the file stops no enforcing. */
  public static BouncerStarts keptIn(Path file) {
    String saved = "";
    try {
      saved = Files.notExists(file) ? "" : TextFile.read("list of bouncers", file, it -> it);
    } catch (ConfigException e) {
      LOG.warn("{}; restart any bouncers that share a key behind a proxy", e.getMessage());
    }
    return new BouncerStarts(
        saved,
        Executors.newSingleThreadExecutor(Thread.ofVirtual().name("bouncer-starts").factory()),
        text -> {
          try {
            TextFile.replace("list of bouncers", file, text);
          } catch (ConfigException e) {
            LOG.warn("{}, which a restart needs", e.getMessage());
          }
        });
  }

  static BouncerStarts inMemory() {
    return new BouncerStarts("", Runnable::run, _ -> {});
  }

  synchronized Seen of(Bouncers.Client client) {
    return byClient.getOrDefault(nameOf(client), new Seen(0, false));
  }

  synchronized void add(Bouncers.Client client, boolean onAUsedConnection) {
    Seen before = of(client);
    byClient.put(
        nameOf(client),
        new Seen(Math.min(before.starts + 1, MOST_STARTS), before.isPooled || onAUsedConnection));
    if (byClient.size() > MOST_CLIENTS) {
      byClient.pollFirstEntry();
    }
    if (!isSaveDue) {
      isSaveDue = true;
      disk.execute(() -> store.accept(takeText()));
    }
  }

  private synchronized String takeText() {
    isSaveDue = false;
    return byClient.entrySet().stream()
        .map(it -> it.getValue().starts + " " + it.getValue().isPooled + " " + it.getKey() + "\n")
        .collect(Collectors.joining());
  }

  private static String nameOf(Bouncers.Client client) {
    return client.key() + " " + client.address() + " " + client.product();
  }
}
