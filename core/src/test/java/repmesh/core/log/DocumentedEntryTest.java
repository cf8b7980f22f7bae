package repmesh.core.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;

class DocumentedEntryTest {
  @Test
  void theManualGivesTheBytesThatAPageHolds() throws IOException {
    var entry = new Entry(Kind.ATTACK, Prefix.parse("198.51.100.0/24"), Category.DDOS, 80);
    String bytes = HexFormat.ofDelimiter(" ").formatHex(Page.encode(List.of(entry)));

    assertThat(Files.readString(Path.of("../docs/formats.md")))
        .contains("the entry `" + bytes + "`");
  }
}
