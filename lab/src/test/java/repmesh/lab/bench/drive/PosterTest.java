package repmesh.lab.bench.drive;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.lab.bench.recording.Problems;
import repmesh.lab.bench.recording.Recording.Fate;
import repmesh.lab.bench.recording.Recording.Setback;
import repmesh.lab.bench.recording.RunTerms;
import repmesh.lab.cluster.Member;
import repmesh.lab.traffic.Event;
import repmesh.lab.traffic.Label;
import repmesh.lab.traffic.Sensor;

@Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class PosterTest {
  private static final Sensor SENSOR = new Sensor(0, "site-0", Sensor.HONEST);

  private record Request(String key, String body) {}

  /** A node's end of one connection. */
  private record Line(Socket socket, BufferedReader in) {
    Request read() throws IOException {
      String key = "";
      int length = 0;
      for (String header = in.readLine(); !header.isEmpty(); header = in.readLine()) {
        String value = header.substring(header.indexOf(' ') + 1);
        key = header.startsWith("Idempotency-Key") ? value : key;
        length = header.startsWith("content-length") ? Integer.parseInt(value) : length;
      }
      var body = new StringBuilder();
      while (body.length() < length) {
        body.append((char) in.read());
      }
      return new Request(key, body.toString());
    }

    void answer(int status, int lastSeq) throws IOException {
      String body = "{\"reporter\":\"r\",\"first_seq\":1,\"last_seq\":" + lastSeq + "}";
      String head = "HTTP/1.1 " + status + " X\r\nContent-Length: " + body.length() + "\r\n\r\n";
      socket.getOutputStream().write((head + body).getBytes(US_ASCII));
    }
  }

  private final EventLoopGroup loops =
      new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
  private final Problems problems = new Problems();
  private final RunTerms terms = new RunTerms(true, 0, 1_000, 0.21, 600_000, 3_600_000, _ -> true);
  private final Load load = new Load(List.of(SENSOR), loops, new RunClock(), terms, problems);
  private final ServerSocket server = new ServerSocket(0, 5, InetAddress.getLoopbackAddress());

  PosterTest() throws IOException {
    URI api = URI.create("http://127.0.0.1:" + server.getLocalPort());
    load.aim(0, new Member("sensor-0", "site-0", "id", 0, api, "token", "", Path.of("")));
  }

  @AfterEach
  void stop() throws IOException {
    server.close();
    loops.shutdownGracefully().isDone();
  }

  @Test
  void aVerdictIsSentWithoutWaitingForTheLastAnswer() throws IOException {
    post(80);
    Line line = accept();
    Request first = line.read();
    post(90);
    Request second = line.read();

    assertThat(first.body())
        .isEqualTo(
            """
            [{"prefix":"198.51.100.0/24","stance":"attack","category":"c2","confidence":0.8}]\
            """);
    assertThat(second.body()).contains("0.9");
    assertThat(second.key()).isNotEqualTo(first.key());
  }

  @Test
  void aFailedRequestIsRetriedWholeUnderTheSameKey() throws IOException {
    post(80);
    Line line = accept();
    Request first = line.read();
    line.answer(503, 0);
    assertThat(line.read()).isEqualTo(first);
    line.socket().close();
    line = accept();
    assertThat(line.read()).isEqualTo(first);
    line.answer(200, 1);
    load.drain(30_000);

    assertThat(load.receiptsOf(SENSOR).setbacks())
        .extracting(Setback::fate)
        .containsExactly(Fate.ACKNOWLEDGED);
    assertThat(load.receiptsOf(SENSOR).addUp()).isTrue();
  }

  @Test
  void aReceiptForMoreThanWasPostedIsAProblem() throws IOException {
    post(80);
    Line line = accept();
    line.read();
    line.answer(200, 2);
    load.drain(30_000);

    assertThat(problems.list()).hasSize(1);
    assertThat(load.receiptsOf(SENSOR).addUp()).isFalse();
  }

  private void post(int confidence) {
    var entry = new Entry(Kind.ATTACK, Prefix.parse("198.51.100.0/24"), Category.C2, confidence);
    load.play(List.of(new Event(0, 0, entry, Label.NONE)).iterator(), _ -> {});
  }

  private Line accept() throws IOException {
    Socket socket = server.accept();
    return new Line(
        socket, new BufferedReader(new InputStreamReader(socket.getInputStream(), US_ASCII)));
  }
}
