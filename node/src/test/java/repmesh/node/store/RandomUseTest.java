package repmesh.node.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import repmesh.core.host.Shelf;

/** Random operations, crashes and damage, against a plain model. -Dseeds=N runs more. */
class RandomUseTest {
  private static final int REPORTERS = 3;

  @TempDir Path folder;
  private SplittableRandom random = new SplittableRandom(0);

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("seeds", 8));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void answersLikeAPlainMapWhileChoresRunAndAcrossRestarts(int seed) throws IOException {
    random = new SplittableRandom(seed);
    var vault = new PlainShelf();
    var values = new HashMap<String, byte[]>();
    try (var small = new SmallDisk(folder, new Drive())) {
      for (int run = 0; run < 3; run++, small.restart()) {
        var stop = new AtomicBoolean();
        var chores = CompletableFuture.runAsync(() -> doChoresUntil(stop, small.disk));
        for (int step = 0; step < 400; step++) {
          putOrCompare(vault, small.disk.vault());
          String name = "value-" + random.nextInt(step % 5 == 0 ? 40 : 3);
          assertThat(small.disk.load(name)).isEqualTo(values.get(name));
          values.put(name, bytes());
          small.disk.save(name, values.getOrDefault(name, new byte[0]));
          if (random.nextInt(25) == 0) {
            small.sync();
          }
        }
        stop.set(true);
        chores.join();
      }
      vault.assertSame(small.disk.vault());
      values.forEach((name, value) -> assertThat(small.disk.load(name)).isEqualTo(value));
    }
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aPowerCutAtAnyCallLosesNothingThatWasSynced(int seed) throws IOException {
    random = new SplittableRandom(seed);
    var drive = new FaultyDrive();
    // For each label, what a read may give: the last synced content and all put since.
    var allowed = new TreeMap<RecordLabel, List<byte @Nullable []>>();
    try (var small = new SmallDisk(folder, drive)) {
      for (int run = 0; run < 12; run++) {
        drive.callsUntilPowerCut = 1 + random.nextInt(120);
        while (drive.callsUntilPowerCut > 0) {
          writeSome(small, allowed);
          drive.syncsFail = random.nextInt(10) == 0;
          drive.full = random.nextInt(15) == 0;
          if (small.trySync()) {
            allowed.values().forEach(all -> all.subList(0, all.size() - 1).clear());
          }
          drive.syncsFail = random.nextInt(10) == 0;
          tryChores(small.disk);
          drive.syncsFail = false;
          drive.full = false;
          small.runCoreUntil(() -> small.disk.failure() == null || drive.callsUntilPowerCut == 0);
        }
        small.close();
        drive.loseUnsynced(folder, random);
        small.start();
        allowed.forEach((label, all) -> {
          byte[] found = read(small.disk, label);
          assertThat(all).as("%s", label).anySatisfy(one -> assertThat(found).isEqualTo(one));
          all.clear();
          all.add(found);
        });
      }
    }
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void eachFlippedBitCostsAtMostOnePageAndNeverAWrongOne(int seed) throws IOException {
    random = new SplittableRandom(seed);
    var vault = new PlainShelf();
    try (var small = new SmallDisk(folder, new Drive())) {
      for (int step = 0; step < 300; step++) {
        putNew(vault, small.disk.vault());
        if (step == 200) {
          small.settle();
        }
      }
      small.sync();
      small.disk.doChores(0);
      int flips = 20;
      for (int flip = 0; flip < flips; flip++) {
        List<Path> files = small.files("store-");
        Path file = files.get(random.nextInt(files.size()));
        byte[] bytes = Files.readAllBytes(file);
        bytes[random.nextInt(bytes.length)] ^= (byte) (1 << random.nextInt(8));
        Files.write(file, bytes);
      }
      if (random.nextBoolean()) {
        small.restart();
      }
      int lost = forgetLost(vault, small.disk.vault());
      assertThat(lost).isBetween(1, flips);
      for (int run = 0; run < 2; run++, small.settle()) {
        vault.assertSame(small.disk.vault());
      }
    }
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aFolderCopiedFileByFileWhileInUseIsAnOldDisk(int seed, @TempDir Path copy)
      throws IOException {
    random = new SplittableRandom(seed);
    var vault = new PlainShelf();
    try (var small = new SmallDisk(folder, new Drive())) {
      IntStream.range(0, 200).forEach(_ -> putNew(vault, small.disk.vault()));
      small.settle();
      IntStream.range(0, 50).forEach(_ -> putNew(vault, small.disk.vault()));
      small.sync();
      for (Path file : small.files("")) {
        Path target = copy.resolve(folder.relativize(file));
        Files.createDirectories(target.resolve("..").normalize());
        if (Files.exists(file)) {
          byte[] bytes = Files.readAllBytes(file);
          int length = random.nextInt(4) == 0 ? random.nextInt(bytes.length + 1) : bytes.length;
          Files.write(target, Arrays.copyOf(bytes, length));
        }
        putNew(vault, small.disk.vault());
        small.sync();
        small.disk.doChores(0);
      }
    }
    try (var old = new SmallDisk(copy, new Drive())) {
      assertThat(forgetLost(vault, old.disk.vault())).isBetween(1, 250);
      IntStream.range(0, 200).forEach(_ -> putOrCompare(vault, old.disk.vault()));
      old.settle();
      vault.assertSame(old.disk.vault());
    }
  }

  private void writeSome(SmallDisk small, Map<RecordLabel, List<byte @Nullable []>> allowed) {
    for (int i = random.nextInt(12); i >= 0; i--) {
      byte[] content = bytes();
      RecordLabel label;
      if (random.nextBoolean()) {
        label = RecordLabel.value("value-" + random.nextInt(10));
        small.disk.save(label.name(), content);
      } else {
        label = RecordLabel.page(random.nextInt(REPORTERS), 1 + random.nextInt(40));
        small.disk.vault().put(label.reporter(), label.number(), content);
      }
      allowed
          .computeIfAbsent(label, _ -> new ArrayList<>(Collections.singleton(null)))
          .add(content);
    }
  }

  private static byte @Nullable [] read(FileDisk disk, RecordLabel label) {
    return label.isPage()
        ? disk.vault().get(label.reporter(), label.number())
        : disk.load(label.name());
  }

  private static void tryChores(FileDisk disk) {
    try {
      disk.doChores(0);
    } catch (IOException _) {
      // The next ones try again.
    }
  }

  private static void doChoresUntil(AtomicBoolean stop, FileDisk disk) {
    try {
      while (!stop.get()) {
        disk.doChores(1 << 20);
      }
    } catch (IOException e) {
      throw new AssertionError(e);
    }
  }

  /** Reads every page, and counts those that are gone. */
  private static int forgetLost(PlainShelf model, Shelf real) {
    int lost = 0;
    for (int reporter = 0; reporter < REPORTERS; reporter++) {
      for (long number : List.copyOf(model.log(reporter).keySet())) {
        if (real.get(reporter, number) == null) {
          model.log(reporter).remove(number);
          lost++;
        }
      }
    }
    return lost;
  }

  private void putOrCompare(PlainShelf model, Shelf real) {
    int reporter = random.nextInt(REPORTERS);
    long number = number(model, reporter);
    if (random.nextInt(3) > 0) {
      byte[] page = bytes();
      model.put(reporter, number, page);
      real.put(reporter, number, page);
    }
    model.assertSameAt(real, reporter, number);
    model.assertSameAt(real, reporter, 1);
  }

  private void putNew(PlainShelf model, Shelf real) {
    int reporter = random.nextInt(REPORTERS);
    long number = model.firstMissing(reporter, number(model, reporter));
    byte[] page = bytes();
    model.put(reporter, number, page);
    real.put(reporter, number, page);
  }

  /** Mostly in order, with backfill and the odd huge jump. */
  private long number(PlainShelf model, int reporter) {
    return switch (random.nextInt(30)) {
      case 0 -> random.nextLong(1, (1L << 48) - 1);
      case 1, 2, 3, 4, 5, 6 -> random.nextLong(1, 300);
      default -> model.firstMissing(reporter, 1);
    };
  }

  private byte[] bytes() {
    var bytes = new byte[random.nextInt(random.nextInt(50) == 0 ? 5_000 : 200)];
    random.nextBytes(bytes);
    return bytes;
  }
}
