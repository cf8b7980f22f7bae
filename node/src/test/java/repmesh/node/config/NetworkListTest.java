package repmesh.node.config;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.log.entry.Prefix;

final class NetworkListTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "198.51.100.0/24\n2001:db8::7",
        "\uFEFF198.51.100.0/24\r\n\r\n\uFEFF2001:DB8::7\r\n",
        "; A drop list\n198.51.100.0/24 ; REF1\n; 192.0.2.1\n2001:db8::7;REF2\n",
        "\"198.51.100.0/24\",,\n,,\n\t2001:db8::7\u00a0 # 192.0.2.1 before\n"
      })
  void aListIsReadAsPeopleSaveIt(String text) {
    assertThat(NetworkList.networks(text.getBytes(UTF_8)))
        .containsExactly(Prefix.parse("198.51.100.0/24"), Prefix.parse("2001:db8::7/128"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "192.0.2.1-192.0.2.9",
        "192.0.2.0 255.255.255.0",
        "192.0.2.0,24",
        "192.0.2.1; 192.0.2.2",
        "2001:db8::1;2001:db8::2"
      })
  void aLineThatNamesMoreIsNotCutToItsFirstAddress(String line) {
    assertThatThrownBy(() -> NetworkList.lines("\n" + line))
        .hasMessageStartingWith("line 2: give one address or CIDR a line");
  }

  @Test
  void jsonLinesAreReadAndOnesThatAreCutShortAreRefused() {
    String list =
        "\uFEFF{'cidr':'45.2.0.0/15','sblid':'SBL1'}\r\n{'cidr':'2001:db8::/32'}\r\n{'type':'metadata','records':2}\r\n"
            .replace('\'', '"');
    assertThat(NetworkList.networks(list.getBytes(UTF_8)))
        .map(Prefix::toString)
        .containsExactly("45.2.0.0/15", "2001:db8::/32");
    assertThatThrownBy(() -> NetworkList.networks(list.substring(0, 50).getBytes(UTF_8)))
        .hasMessageContaining("bad JSON at line 2");
    assertThatThrownBy(() -> NetworkList.networks("{\"error\":429}".getBytes(UTF_8)))
        .hasMessageContaining("no field cidr");
  }

  @Test
  void aNoteMayBeInAnyEncodingButUtf16IsNamed() {
    String text = "192.0.2.1 # Zürich";
    assertThat(NetworkList.networks(text.getBytes(ISO_8859_1))).hasSize(1);
    assertThatThrownBy(() -> NetworkList.networks(text.getBytes(UTF_16)))
        .hasMessageContaining("UTF-16");
  }

  @Test
  void noTextFileShowsItsByteOrderMark(@TempDir Path folder) throws IOException {
    Path file = Files.writeString(folder.resolve("config"), "\uFEFFa = 1");
    assertThat(TextFile.read("config", file, String::strip)).isEqualTo("a = 1");
  }
}
