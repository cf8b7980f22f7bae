package repmesh.node.enforce;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static repmesh.node.enforce.EnforcerTest.soon;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.log.entry.Prefix;

final class LiveAllowlistTest {
  private static final Prefix OWN = Prefix.parse("192.0.2.0/24");
  private static final Prefix PARTNER = Prefix.parse("198.51.100.7/32");

  private final AtomicReference<List<Prefix>> applied = new AtomicReference<>(List.of());
  private final List<LiveAllowlist> opened = new ArrayList<>();

  @TempDir Path folder;
  @TempDir Path keyFolder;
  @TempDir Path elsewhere;

  @AfterEach
  void close() {
    opened.forEach(LiveAllowlist::close);
  }

  @Test
  void aChangeIsInForceWhenItIsAnsweredAndSurvivesARestart() {
    open().add(PARTNER, "ticket #7").join();
    assertThat(applied.get()).containsExactly(OWN, PARTNER);
    assertThat(open().entries()).contains(new Allowed(PARTNER, "ticket #7", false));
  }

  @Test
  void aChangeLeavesTheLinesThatPeopleWrote() throws IOException {
    Files.writeString(file(), "# ours\n10.0.0.0/8 # office\n\n198.51.100.7\n");
    LiveAllowlist allowlist = open();
    assertThat(allowlist.remove(PARTNER).join()).isTrue();
    assertThat(allowlist.remove(OWN).join()).isFalse();
    assertThat(Files.readString(file())).isEqualTo("# ours\n10.0.0.0/8 # office\n\n#98.51.100.7\n");
  }

  @Test
  void aFileThatIsAppendedToWithoutPauseIsRead() {
    open();
    var lines = new AtomicInteger();
    soon(() -> {
      String line = lines.getAndIncrement() == 0 ? "198.51.100.7" : "2001:db8::" + lines;
      Files.writeString(file(), line + "\n", StandardOpenOption.CREATE, StandardOpenOption.APPEND);
      assertThat(applied.get()).contains(PARTNER);
    });
  }

  @Test
  void anEmptyListIsCopiedAfterAWipe() throws IOException {
    LiveAllowlist before = open();
    before.add(PARTNER, "").join();
    before.remove(PARTNER).join();
    before.close();
    wipe();

    var kept = new KeptAllowlist(file(), keyFolder.resolve("allowlist"), folder);
    kept.read();
    kept.copy();

    assertThat(kept.isCopied()).isTrue();
  }

  @Test
  void anEditIsPickedUpAndABadOneLeavesTheLastGoodList() throws IOException {
    LiveAllowlist allowlist = open();
    Files.writeString(file(), "198.51.100.7\n");
    soon(() -> assertThat(applied.get()).containsExactly(OWN, PARTNER));

    Files.writeString(file(), "\n198.51.100.7/24\n");
    soon(() -> assertThat(allowlist.problem()).endsWith("line 2: host bits are set"));
    assertThat(applied.get()).containsExactly(OWN, PARTNER);
    assertThatThrownBy(this::open).hasMessageContaining("line 2");

    Files.writeString(file(), "");
    soon(() -> assertThat(applied.get()).containsExactly(OWN));
    assertThat(allowlist.problem()).isNull();
  }

  @Test
  void whatCannotBeSavedIsInForceAllTheSameAndIsSavedLater() throws IOException {
    Path obstacle = Files.createDirectory(keyFolder.resolve("allowlist.new"));
    Prefix all = Prefix.parseAnyLength("0.0.0.0/0");
    LiveAllowlist allowlist = open();
    assertThat(allowlist.add(all, "").join()).isFalse();
    assertThat(allowlist.add(PARTNER, "").join()).isFalse();
    assertThat(applied.get()).containsExactlyInAnyOrder(OWN, all, PARTNER);
    assertThat(allowlist.remove(all).join()).isTrue();
    assertThat(allowlist.saveProblem()).isNotNull();

    Files.delete(obstacle);
    soon(() -> assertThat(allowlist.saveProblem()).isNull());
    assertThat(networksIn(file())).containsExactly(PARTNER);
    assertThat(applied.get()).containsExactly(OWN, PARTNER);
  }

  @Test
  void aBadLineInTheFileDoesNotKeepANetworkFromBeingAllowed() throws IOException {
    LiveAllowlist allowlist = open();
    Files.writeString(file(), "rubbish\n");
    assertThat(allowlist.add(PARTNER, "").join()).isFalse();
    assertThat(applied.get()).containsExactly(OWN, PARTNER);
    assertThat(file()).hasContent("rubbish");
  }

  /** Opening a pipe that nobody reads hangs, as a disk may. */
  @Test
  void whileTheDiskHangsEveryNetworkIsAllowedAndTheLastWordIsSavedLater() throws Exception {
    Path pipe = keyFolder.resolve("allowlist.new");
    assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor()).isZero();
    Prefix all = Prefix.parseAnyLength("0.0.0.0/0");
    LiveAllowlist allowlist = open();

    var first = allowlist.add(PARTNER, "");
    var removal = allowlist.remove(all);
    var second = allowlist.add(all, "");

    assertThat(second).succeedsWithin(Duration.ofSeconds(10)).isEqualTo(false);
    assertThat(first).succeedsWithin(Duration.ofSeconds(10)).isEqualTo(false);
    assertThat(applied.get()).containsExactlyInAnyOrder(OWN, all, PARTNER);
    assertThat(allowlist.saveProblem()).contains("disk");

    try (var _ = new RandomAccessFile(Files.move(pipe, folder.resolve("aside")).toFile(), "rw")) {
      assertThat(removal.join()).isFalse();
    }
    soon(() -> assertThat(allowlist.saveProblem()).isNull());
    assertThat(Files.readAllLines(file()))
        .containsExactlyInAnyOrder("0.0.0.0/0", "198.51.100.7/32");
    assertThat(applied.get()).containsExactlyInAnyOrder(OWN, all, PARTNER);
  }

  @Test
  void aListFromBeforeThereWereCopiesAndWhatWasAddedOutlastAWipe() throws IOException {
    Files.writeString(file(), "10.0.0.0/16 # office\n");
    LiveAllowlist allowlist = open();
    soon(() -> assertThat(keyFolder.resolve("allowlist")).content().contains("10.0.0.0/16"));
    assertThat(allowlist.add(PARTNER, "ticket").join()).isTrue();
    allowlist.close();

    wipe();

    assertThat(open().entries()).hasSize(3).isEqualTo(allowlist.entries());
    assertThat(file()).content().contains("office", "ticket");
  }

  @Test
  void aDataFolderThatIsPutBackUndoesNoChangeAndALaterEditCounts() throws IOException {
    Prefix former = Prefix.parse("203.0.113.0/24");
    LiveAllowlist allowlist = open();
    allowlist.add(former, "").join();
    copyAll(folder, elsewhere);
    allowlist.remove(former).join();
    allowlist.add(PARTNER, "").join();
    allowlist.close();

    wipe();
    copyAll(elsewhere, folder);
    Files.writeString(file(), "10.0.0.0/16\n", StandardOpenOption.APPEND);
    open();

    assertThat(applied.get()).containsExactlyInAnyOrder(OWN, PARTNER, Prefix.parse("10.0.0.0/16"));
  }

  @Test
  void norDoesOneOfTheMachineThatThisOneReplaced(@TempDir Path otherKeys) throws IOException {
    var old = new KeptAllowlist(file(), otherKeys.resolve("allowlist"), folder);
    for (int i = 0; i < 5; i++) {
      old.change(List.of(), List.of(new Allowed(Prefix.v4(i, 32), "", false)));
      old.copy();
    }
    copyAll(folder, elsewhere);
    wipe();
    LiveAllowlist allowlist = open();
    allowlist.add(PARTNER, "").join();
    allowlist.add(Prefix.v4(0, 32), "").join();
    allowlist.remove(Prefix.v4(0, 32)).join();
    allowlist.close();

    wipe();
    copyAll(elsewhere, folder);
    open();

    assertThat(applied.get()).hasSize(6).contains(OWN, PARTNER).doesNotContain(Prefix.v4(0, 32));
  }

  @Test
  void aKeysFolderThatWasAwayForOneRunUndoesNothing(@TempDir Path otherKeys) {
    LiveAllowlist allowlist = open();
    allowlist.add(Prefix.v4(0, 32), "").join();
    allowlist.close();
    var meanwhile = new KeptAllowlist(file(), otherKeys.resolve("allowlist"), folder);
    meanwhile.change(List.of(Prefix.v4(0, 32)), List.of(new Allowed(PARTNER, "", false)));
    meanwhile.copy();

    open();

    assertThat(applied.get()).containsExactlyInAnyOrder(OWN, PARTNER);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void norDoesABackupThatTookItsTwoFilesAtDifferentTimes(boolean listIsFirst) throws IOException {
    List<Path> files = List.of(file(), folder.resolve("allowlist.copy"));
    Prefix former = Prefix.parse("203.0.113.0/24");
    LiveAllowlist allowlist = open();
    allowlist.add(former, "").join();
    for (Path file : listIsFirst ? files : files.reversed()) {
      Files.copy(file, elsewhere.resolve(file.getFileName()), StandardCopyOption.COPY_ATTRIBUTES);
      allowlist.add(PARTNER, "").join();
    }
    if (!listIsFirst) {
      allowlist.remove(PARTNER).join();
    }
    List<Prefix> confirmed = applied.get();
    allowlist.close();

    wipe();
    for (Path file : files) {
      Files.copy(elsewhere.resolve(file.getFileName()), file, StandardCopyOption.COPY_ATTRIBUTES);
    }
    open();

    assertThat(applied.get()).containsExactlyInAnyOrderElementsOf(confirmed);
  }

  @Test
  void norDoesOneFromBeforeTheFolderBesideTheKeyWasLost() throws IOException {
    LiveAllowlist allowlist = open();
    for (int i = 0; i < 5; i++) {
      allowlist.add(Prefix.parse("203.0.113." + i + "/32"), "").join();
    }
    allowlist.close();
    copyAll(folder, elsewhere);
    Files.delete(keyFolder.resolve("allowlist"));
    allowlist = open();
    allowlist.add(PARTNER, "").join();
    allowlist.close();

    wipe();
    copyAll(elsewhere, folder);
    open();

    assertThat(applied.get()).contains(PARTNER);
  }

  @Test
  void norDoesOneFromBeforeThereWereCopies() throws IOException {
    Files.writeString(file(), PARTNER + "\n");
    copyAll(folder, elsewhere);
    LiveAllowlist allowlist = open();
    allowlist.remove(PARTNER).join();
    allowlist.close();

    wipe();
    copyAll(elsewhere, folder);
    open();

    assertThat(applied.get()).containsExactly(OWN);
  }

  @Test
  void aFileThatIsGoneLeavesTheLastGoodListAlsoAfterARestart() throws IOException {
    Path deployed = Files.writeString(elsewhere.resolve("partners.txt"), "198.51.100.7\n");
    LiveAllowlist allowlist = open(deployed);
    soon(() -> assertThat(keyFolder.resolve("allowlist")).exists());

    Files.delete(deployed);

    soon(() -> assertThat(allowlist.problem()).contains("no such file"));
    assertThat(applied.get()).containsExactly(OWN, PARTNER);
    allowlist.close();
    assertThat(open(deployed).problem()).contains("no such file");
    assertThat(applied.get()).containsExactly(OWN, PARTNER);
  }

  @Test
  void changesGoThroughALinkAndKeepTheMode() throws IOException {
    Path deployed = Files.writeString(elsewhere.resolve("partners.txt"), "10.0.0.0/16\n");
    var mode = PosixFilePermissions.fromString("rw-rw----");
    Files.setPosixFilePermissions(deployed, mode);
    Files.createSymbolicLink(file(), deployed);
    LiveAllowlist allowlist = open();

    assertThat(allowlist.add(PARTNER, "").join()).isTrue();
    assertThat(allowlist.remove(Prefix.parse("10.0.0.0/16")).join()).isTrue();

    assertThat(file()).isSymbolicLink();
    assertThat(networksIn(deployed)).containsExactly(PARTNER);
    assertThat(Files.getPosixFilePermissions(deployed)).isEqualTo(mode);
  }

  @Test
  void aLineFromSomebodyWhoHadTheFileOpenDuringAnAdditionCounts() throws IOException {
    LiveAllowlist allowlist = open();
    try (var other =
        Files.newBufferedWriter(file(), StandardOpenOption.CREATE, StandardOpenOption.APPEND)) {
      assertThat(allowlist.add(PARTNER, "").join()).isTrue();
      other.write("10.0.0.0/16\n");
    }
    assertThat(Files.readAllLines(file())).containsExactly("198.51.100.7/32", "10.0.0.0/16");
  }

  @Test
  void linesThatAreAppendedDuringARemovalStay() throws IOException {
    var lines = new ArrayList<String>();
    IntStream.range(0, 20_000).forEach(i -> lines.add(Prefix.v4(i, 32).toString()));
    Files.write(file(), lines);
    var removal = open().remove(Prefix.parse(lines.removeFirst()));

    while (!removal.isDone() && lines.size() < 90_000) {
      lines.add(Prefix.v4(lines.size() + 1, 32).toString());
      Files.writeString(file(), lines.getLast() + "\n", StandardOpenOption.APPEND);
    }

    assertThat(removal.join()).isTrue();
    soon(() ->
        assertThat(
                new TreeSet<>(
                    Objects.requireNonNull(applied.get()).stream()
                        .skip(1)
                        .map(Prefix::toString)
                        .toList()))
            .isEqualTo(new TreeSet<>(lines)));
  }

  @Test
  void aChangeWritesAFileThatWasDeletedAnewButNotOneWhoseVolumeIsGone() throws IOException {
    Path volume = Files.createDirectory(elsewhere.resolve("volume"));
    Path deployed = Files.writeString(volume.resolve("partners.txt"), "10.0.0.0/16\n");
    LiveAllowlist allowlist = open(deployed);
    Files.delete(deployed);
    assertThat(allowlist.add(PARTNER, "").join()).isTrue();
    assertThat(deployed).hasContent("10.0.0.0/16\n198.51.100.7/32\n");

    Files.move(volume, elsewhere.resolve("unmounted"));
    Files.createDirectory(volume);
    assertThat(allowlist.add(OWN, "").join()).isFalse();
    assertThat(deployed).doesNotExist();
  }

  @Test
  @EnabledIfSystemProperty(named = "user.name", matches = "root")
  void aRemovalKeepsTheOwner() throws IOException {
    Files.setAttribute(Files.writeString(file(), "198.51.100.7\n"), "unix:uid", 4711);
    assertThat(open().remove(PARTNER).join()).isTrue();
    assertThat(Files.getAttribute(file(), "unix:uid")).isEqualTo(4711);
  }

  @Test
  void aRemovedLineBecomesANoteWhateverTheLineBreaksAndMarks() throws IOException {
    String text = "\uFEFF198.51.100.7\r\n\r\n10.0.0.0/8 # Büro\r\n198.51.100.7";
    new AllowlistFile(Files.writeString(file(), text))
        .change(List.of(PARTNER), List.of(new Allowed(OWN, "", false)));
    assertThat(new AllowlistFile(file()).read())
        .map(Allowed::network)
        .containsExactly(Prefix.parseAnyLength("10.0.0.0/8"), OWN);
  }

  @Test
  void aReadOnlyFileIsLeftAloneAndWhatIsAddedLastsAllTheSame() throws IOException {
    Path deployed = Files.writeString(elsewhere.resolve("partners.txt"), "10.0.0.0/16\n");
    Files.setPosixFilePermissions(deployed, PosixFilePermissions.fromString("r--r--r--"));
    Prefix office = Prefix.parse("10.0.0.0/16");
    LiveAllowlist first = open(deployed);
    assertThat(first.add(PARTNER, "").join()).isTrue();
    assertThatThrownBy(() -> first.remove(office).join()).hasMessageContaining("take it out there");
    first.close();

    LiveAllowlist next = open(deployed);
    assertThat(applied.get()).containsExactly(OWN, office, PARTNER);
    assertThat(next.remove(PARTNER).join()).isTrue();
    next.close();
    open(deployed);
    assertThat(applied.get()).containsExactly(OWN, office);
    assertThat(deployed).hasContent("10.0.0.0/16");
  }

  private static List<Prefix> networksIn(Path file) {
    return new AllowlistFile(file).read().stream().map(Allowed::network).toList();
  }

  private void wipe() throws IOException {
    try (var files = Files.list(folder)) {
      for (Path each : files.toList()) {
        Files.delete(each);
      }
    }
  }

  private static void copyAll(Path from, Path to) throws IOException {
    try (var files = Files.list(from)) {
      for (Path each : files.toList()) {
        Files.copy(each, to.resolve(each.getFileName()));
      }
    }
  }

  private Path file() {
    return folder.resolve("allowlist.txt");
  }

  private LiveAllowlist open() {
    return open(file());
  }

  private LiveAllowlist open(Path file) {
    var allowlist =
        new LiveAllowlist(
            List.of(OWN), new KeptAllowlist(file, keyFolder.resolve("allowlist"), folder));
    opened.add(allowlist);
    allowlist.follow(applied::set);
    return allowlist;
  }
}
