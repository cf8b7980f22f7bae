package repmesh.node.enforce;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import repmesh.core.log.entry.Prefix;

final class DeviceLedgerTest {
  @Test
  void aBanThatOnlyTheLedgerCanNameIsSynced(@TempDir Path folder) throws IOException {
    var ledger = new DeviceLedger(folder.resolve("ledger"), folder.resolve("spare"));
    ledger.read(1_000, false, 3_600_000);
    ledger.vouch(List.of(), 1_000);
    List<Prefix> bans = List.of(Prefix.parse("198.51.100.0/24"));
    Path syncs = folder.resolve("syncs.jfr");

    try (var recording = new Recording()) {
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.start();
      ledger.note(new Selection.Difference(bans, List.of()), bans);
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
