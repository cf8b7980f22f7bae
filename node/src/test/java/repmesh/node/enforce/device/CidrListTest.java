package repmesh.node.enforce.device;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import repmesh.core.log.Prefix;
import repmesh.node.config.Enforcing;

final class CidrListTest {
  private static final Prefix A = Prefix.parse("10.0.1.0/24");

  @TempDir Path folder;

  @Test
  void linesOfAnEarlierRunStayUntilTheSweep() throws IOException {
    Path file = Files.writeString(folder.resolve("deny"), "deny 2001:db8::/48;\n");
    var list = new CidrList(new Enforcing.ToList(file, "deny {};", List.of()));
    list.open(0);
    list.change(List.of(A), List.of(), 0);
    list.tend(0);
    assertThat(file).hasContent("deny 10.0.1.0/24;\ndeny 2001:db8::/48;\n");

    list.sweep(List.of(A));
    list.tend(3_600_000);
    assertThat(file).hasContent("deny 10.0.1.0/24;\n");
  }

  @Test
  void theReloadRunsAfterTheFileIsInPlaceAndItsFailureIsQuoted() throws IOException {
    Path file = folder.resolve("list");
    var reload = List.of("sh", "-c", "cat \"$0\" >&2; exit 3", file.toString());
    var list = new CidrList(new Enforcing.ToList(file, "{}", reload));
    list.open(0);
    list.change(List.of(A), List.of(), 0);
    assertThatThrownBy(() -> list.tend(0)).hasMessage("sh ended with status 3: 10.0.1.0/24");
  }
}
