package repmesh.node.store;

import static java.nio.file.StandardOpenOption.READ;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Looks at a data folder without its lock and changes nothing, so its node may be running. */
public final class DataFolder {
  private DataFolder() {}

  /** Throws unless this user could write to the folder, or make it. */
  public static void requireWritable(Path dataDir) throws IOException {
    Path nearest = dataDir.toAbsolutePath();
    while (!Files.exists(nearest) && nearest.getParent() != null) {
      nearest = nearest.getParent();
    }
    if (!Files.isDirectory(nearest) || !Files.isWritable(nearest)) {
      throw FolderLock.unusable(dataDir, null);
    }
  }

  /** Whether a start would rename its store, after which the release that wrote it refuses it. */
  public static boolean isOfAnEarlierVersion(Path dataDir) throws IOException {
    StoreFolder store = StoreFolder.onlyIn(dataDir, new Drive());
    return store != null && !store.root().equals(StoreFolder.rootOf(dataDir, store.mark()));
  }

  /** The value last saved under a name. Throws if the folder is of another format. */
  public static byte @Nullable [] readValue(Path dataDir, String name) throws IOException {
    return readValues(dataDir).get(name);
  }

  /** The same for every name. */
  public static Map<String, byte[]> readValues(Path dataDir) throws IOException {
    StoreFolder store = StoreFolder.onlyIn(dataDir, new Drive());
    var values = new TreeMap<String, byte[]>();
    if (store == null) {
      return values;
    }
    // The list is read anew for each file, since a running node carries values on to later ones.
    for (Long number = -1L; (number = JournalFiles.numbersIn(store).higher(number)) != null; ) {
      try (RecordFile file = store.open(JournalFiles.pathOf(store, number), READ)) {
        file.scan((item, _) -> {
          if (!item.label().isPage()) {
            values.put(item.label().name(), item.content());
          }
        });
      } catch (NoSuchFileException _) {
        // It has just been emptied.
      }
    }
    return values;
  }
}
