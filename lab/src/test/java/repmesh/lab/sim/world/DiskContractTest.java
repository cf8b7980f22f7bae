package repmesh.lab.sim.world;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import repmesh.core.host.Disk;
import repmesh.core.host.SegmentLog;
import repmesh.core.roster.Rules;
import repmesh.node.store.FileDisk;

/** A sync means the same on the real disk and the simulated one, or seeds would prove nothing. */
class DiskContractTest {
  record Left(List<Integer> records, boolean hasValue) {
    static Left on(Disk disk, SegmentLog log) {
      var records = new ArrayList<Integer>();
      log.replay(record -> records.add((int) record[0]));
      return new Left(records, disk.load("value") != null);
    }
  }

  abstract static class Contract {
    abstract Disk disk();

    abstract SegmentLog log();

    abstract void runUntil(BooleanSupplier condition) throws Exception;

    /** Of segment 2, at least. */
    abstract void setWritable(boolean isSo) throws IOException;

    /** What a start would find if the machine stopped now. */
    abstract Left crash() throws IOException;

    @Test
    void aSyncCoversRecords() throws Exception {
      log().append(2, new byte[] {1});
      log().append(1, new byte[] {2});

      runUntil(sync()::get);

      assertThat(crash().records).containsExactly(2, 1);
    }

    @Test
    void aRecordThatCannotBeWrittenFailsTheDiskAndHoldsUpEverySync() throws Exception {
      log().append(1, new byte[] {1});
      runUntil(sync()::get);
      setWritable(false);
      log().append(2, new byte[] {2});
      disk().save("value", new byte[1]);
      AtomicBoolean isSynced = sync();

      runUntil(() -> disk().failure() != null);
      assertThat(isSynced).isFalse();

      setWritable(true);
      runUntil(isSynced::get);
      assertThat(disk().failure()).isNull();
      assertThat(crash()).isEqualTo(new Left(List.of(1, 2), true));
    }

    @Test
    void noValueOutlastsARecordBeforeIt() throws Exception {
      log().append(1, new byte[] {1});
      runUntil(sync()::get);
      setWritable(false);
      log().append(2, new byte[] {2});
      disk().save("value", new byte[1]);
      var _ = sync();
      runUntil(() -> disk().failure() != null);

      Left left = crash();

      assertThat(!left.hasValue || left.records.contains(2)).isTrue();
    }

    private AtomicBoolean sync() {
      var isDone = new AtomicBoolean();
      disk().sync(() -> isDone.set(true));
      return isDone;
    }
  }

  @Nested
  class Real extends Contract {
    @TempDir Path root;
    private final BlockingQueue<Runnable> coreTasks = new LinkedBlockingQueue<>();
    private FileDisk disk;

    @BeforeEach
    void open() throws IOException {
      disk = FileDisk.open(root.resolve("data"), coreTasks::add);
    }

    @AfterEach
    void close() {
      disk.close();
    }

    @Override
    Disk disk() {
      return disk;
    }

    @Override
    SegmentLog log() {
      return disk.segments();
    }

    @Override
    void runUntil(BooleanSupplier condition) throws InterruptedException {
      long endNanos = System.nanoTime() + SECONDS.toNanos(60);
      while (!condition.getAsBoolean()) {
        assertThat(System.nanoTime() - endNanos).as("past the deadline").isNegative();
        Runnable task = coreTasks.poll(1, MILLISECONDS);
        if (task != null) {
          task.run();
        }
      }
    }

    @Override
    void setWritable(boolean isSo) throws IOException {
      Path first = files().stream().filter(it -> it.endsWith("1.segment")).findAny().orElseThrow();
      if (isSo) {
        Files.delete(first.resolveSibling("2.segment"));
      } else {
        Files.createDirectory(first.resolveSibling("2.segment"));
      }
    }

    @Override
    Left crash() throws IOException {
      Path copy = root.resolve("copy");
      for (Path file : files()) {
        Path target = copy.resolve(root.resolve("data").relativize(file));
        Files.createDirectories(target.getParent());
        Files.copy(file, target);
      }
      try (var left = FileDisk.open(copy, Runnable::run)) {
        return Left.on(left, left.segments());
      }
    }

    private List<Path> files() throws IOException {
      try (var all = Files.walk(root.resolve("data"))) {
        return all.filter(Files::isRegularFile).toList();
      }
    }
  }

  @Nested
  class Simulated extends Contract {
    private final World world =
        new World(
            List.of(0, 1, 2),
            Rules.DEFAULT,
            Physics.TYPICAL,
            new SplittableRandom(1),
            EventLog.NONE);
    private final SimulatedMachine machine = world.machine(0);
    private final SimulatedDisk disk = new SimulatedDisk(world, machine, new SplittableRandom(1));

    @BeforeEach
    void start() {
      machine.start();
    }

    @Override
    Disk disk() {
      return disk;
    }

    @Override
    SegmentLog log() {
      return disk;
    }

    @Override
    void runUntil(BooleanSupplier condition) {
      assertThat(world.timeline().runUntil(condition, 2_000)).isTrue();
    }

    @Override
    void setWritable(boolean isSo) {
      disk.setFull(!isSo);
    }

    @Override
    Left crash() {
      disk.crash(true);
      return Left.on(disk, disk);
    }

    @Test
    void aPowerCutLosesRecordsThatNobodySyncedButNoneBeforeAValueThatItLeaves() {
      int lost = 0;
      for (int round = 0; round < 100; round++) {
        disk.lose("value");
        disk.append(1, new byte[] {(byte) round});
        disk.save("value", new byte[1]);
        world.timeline().runFor(500);

        Left left = crash();

        assertThat(!left.hasValue || left.records.contains(round)).isTrue();
        lost += left.records.contains(round) ? 0 : 1;
      }
      assertThat(lost).isBetween(40, 90);
    }
  }
}
