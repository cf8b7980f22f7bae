package repmesh.lab.bench;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import repmesh.lab.cluster.Member;

class PartCollectorTest {
  private final List<Member> nodes = List.of(node("1", "a"), node("2", "a"), node("3", "b"));
  private PartCollector collector;

  @TempDir Path folder;

  @BeforeEach
  void listen() throws IOException {
    var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    collector = new PartCollector(nodes, address, folder.resolve("parts"), _ -> {});
  }

  @AfterEach
  void stop() {
    collector.close();
  }

  @Test
  void itEndsOnlyWithAPartFromEveryHostAndARepeatCountsOnce() throws Exception {
    send(nodes.get(0), "of a");
    send(nodes.get(1), "of a");
    assertThatThrownBy(() -> collector.await(Duration.ZERO))
        .hasMessageContaining("no part came from b;");

    send(nodes.get(2), "of b");

    assertThat(collector.await(Duration.ZERO))
        .map(Files::readString)
        .containsExactly("of a", "of b");
  }

  @Test
  void aHostOfAnotherPlanIsRefused() {
    assertThatThrownBy(() -> send(node("4", "b"), "")).hasMessageContaining("the same plan");
    assertThat(folder.resolve("parts")).isEmptyDirectory();
  }

  @Test
  void aPartThatIsCutShortDoesNotCount() throws Exception {
    send(nodes.get(0), "of a");
    try (var socket = new Socket(InetAddress.getLoopbackAddress(), collector.port())) {
      String half = "PUT / HTTP/1.1\r\nAuthorization: Bearer 3\r\nContent-Length: 4\r\n\r\nof";
      socket.getOutputStream().write(half.getBytes(US_ASCII));
      socket.shutdownOutput();
      assertThat(socket.getInputStream().readAllBytes()).isEmpty();
    }

    assertThatThrownBy(() -> collector.await(Duration.ZERO)).hasMessageContaining("from b;");
    assertThat(folder.resolve("parts").toFile().list()).containsExactly("host-0.part");
  }

  private void send(Member node, String content) throws IOException, InterruptedException {
    Path part = Files.writeString(folder.resolve("part"), content);
    new PartUpload(URI.create("http://127.0.0.1:" + collector.port())).send(part, node);
  }

  private static Member node(String token, String host) {
    return new Member(
        token, "site", token, 0, URI.create("http://" + host), token, host, Path.of(""));
  }
}
