package repmesh.node.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** HTTP on a bare socket, for what a proper client would not let a test do. */
public final class RawClient implements AutoCloseable {
  public static final String TOKEN = "a-token-for-the-tests";

  private static final int PATIENCE_MILLIS = 30_000;

  private final Socket socket = new Socket();
  private final InputStream in;
  private final StringBuilder streamed = new StringBuilder();

  public record Reply(int status, Map<String, String> headers, String body) {
    public JsonNode json() {
      return JsonMapper.shared().readTree(body);
    }

    public String header(String name) {
      return Objects.requireNonNull(headers.get(name), name);
    }
  }

  public record Event(String id, JsonNode data) {
    /** Such as {@code 192.0.2.0/24 block}. */
    public String summary() {
      return data.get("prefix").asString() + " " + data.get("state").asString();
    }
  }

  public RawClient(InetSocketAddress address) throws IOException {
    socket.setReceiveBufferSize(64 << 10);
    socket.setSoTimeout(PATIENCE_MILLIS);
    socket.connect(address);
    in = new BufferedInputStream(socket.getInputStream());
  }

  public static String head(String method, String path, String... headers) {
    var text = new StringBuilder(method + " " + path + " HTTP/1.1\r\n");
    text.append("Authorization: Bearer " + TOKEN + "\r\n");
    for (String header : headers) {
      text.append(header).append("\r\n");
    }
    return text + "\r\n";
  }

  public static String post(String path, String body, String... headers) {
    return head("POST", path, headers).stripTrailing()
        + "\r\nContent-Length: "
        + body.getBytes(UTF_8).length
        + "\r\n\r\n"
        + body;
  }

  public RawClient send(String text) throws IOException {
    socket.getOutputStream().write(text.getBytes(UTF_8));
    return this;
  }

  boolean hasInput() {
    try {
      return in.available() > 0;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  void finishSending() throws IOException {
    socket.shutdownOutput();
  }

  public Reply reply() throws IOException {
    Reply head = replyHead();
    var body = new StringBuilder();
    if (head.headers.containsKey("Transfer-Encoding")) {
      for (String chunk = chunk(); !chunk.isEmpty(); chunk = chunk()) {
        body.append(chunk);
      }
    } else {
      int length = Integer.parseInt(head.headers.getOrDefault("Content-Length", "0"));
      body.append(new String(in.readNBytes(length), UTF_8));
    }
    return new Reply(head.status, head.headers, body.toString());
  }

  public Reply replyHead() throws IOException {
    int status = Integer.parseInt(line().split(" ", 3)[1]);
    var headers = new TreeMap<String, String>(String.CASE_INSENSITIVE_ORDER);
    for (String line = line(); !line.isEmpty(); line = line()) {
      String[] parts = line.split(": ", 2);
      headers.put(parts[0], parts[1]);
    }
    return new Reply(status, headers, "");
  }

  /** The next event or comment of a stream, without its blank line. */
  public String paragraph() throws IOException {
    while (streamed.indexOf("\n\n") < 0) {
      String chunk = chunk();
      if (chunk.isEmpty()) {
        throw new EOFException("the stream ended");
      }
      streamed.append(chunk);
    }
    String paragraph = streamed.substring(0, streamed.indexOf("\n\n"));
    streamed.delete(0, paragraph.length() + 2);
    return paragraph;
  }

  public Event event() throws IOException {
    String paragraph = paragraph();
    for (int comments = 0; paragraph.startsWith(":") && comments < 3; comments++) {
      paragraph = paragraph();
    }
    String[] parts = paragraph.split("\ndata: ", 2);
    return new Event(parts[0].substring("id: ".length()), JsonMapper.shared().readTree(parts[1]));
  }

  /** All that comes until the server closes. */
  String rest() throws IOException {
    return new String(in.readAllBytes(), UTF_8);
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }

  private String chunk() throws IOException {
    String chunk = new String(in.readNBytes(Integer.parseInt(line(), 16)), UTF_8);
    line();
    return chunk;
  }

  private String line() throws IOException {
    var line = new ByteArrayOutputStream();
    for (int next = in.read(); next != '\n'; next = in.read()) {
      if (next < 0) {
        throw new EOFException("the server closed the connection");
      }
      line.write(next);
    }
    return line.toString(UTF_8).stripTrailing();
  }
}
