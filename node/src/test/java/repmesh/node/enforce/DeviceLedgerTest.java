package repmesh.node.enforce;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import repmesh.core.log.entry.Prefix;

final class DeviceLedgerTest {
  @Test
  void aBackupFromAClockThatWasAheadIsNotTheNewerCopy(@TempDir Path folder) throws IOException {
    Path backup = Files.writeString(folder.resolve("ledger"), "@600000;\n+45.1.1.0/24;\n");
    Path spare = Files.writeString(folder.resolve("spare"), "@9000;\n+45.2.2.0/24;\n");
    assertThat(new DeviceLedger(backup, spare).read(10_000, false, 0).held())
        .containsExactly(Prefix.parse("45.2.2.0/24"));
  }

  @ParameterizedTest
  @CsvSource({"3600000,true", "0,true", "0,false"})
  void everyBanAndLiftIsSynced(long keptMillis, boolean isBan, @TempDir Path folder)
      throws IOException {
    var ledger = new DeviceLedger(folder.resolve("ledger"), folder.resolve("spare"));
    ledger.read(1_000, false, keptMillis);
    ledger.vouch(List.of(), 1_000);
    List<Prefix> one = List.of(Prefix.parse("198.51.100.0/24"));
    List<Prefix> bans = isBan ? one : List.of();
    ledger.finish();
    Path syncs = folder.resolve("syncs.jfr");

    try (var recording = new Recording()) {
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.start();
      ledger.note(new Selection.Difference(bans, isBan ? List.of() : one), bans);
      EnforcerTest.soon(() -> {
        ledger.catchUp(bans);
        recording.dump(syncs);
        assertThat(RecordingFile.readAllEvents(syncs))
            .map(sync -> sync.getString("path"))
            .contains(folder.resolve("ledger").toString(), folder.resolve("spare").toString());
      });
    }
  }
}
