package repmesh.node.api;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import java.net.InetAddress;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Prefix;
import repmesh.core.roster.Key;
import repmesh.node.fuzz.Target;
import repmesh.node.http.Fields;
import repmesh.node.http.Presence;
import repmesh.node.http.Problem;
import repmesh.node.http.Request;
import repmesh.node.http.Route;
import repmesh.node.http.Router;
import repmesh.node.http.Served;

/** A request's body or URL is taken or is a {@link Problem}. What is taken fits in a log. */
public final class RequestTarget implements Target {
  private final Router router =
      new Router(
          Served.TOKENS, List.of(Route.get("/v1/prefixes/", _ -> new CompletableFuture<>())));

  @Override
  public void take(byte[] input) {
    mayRefuse(() -> EntryJson.verdicts(input).forEach(RequestTarget::fitsInALog));
    mayRefuse(() -> EntryJson.confirmations(input).forEach(RequestTarget::fitsInALog));
    mayRefuse(() -> Fields.of(input, List.of("key", "name")).parsed("key", Key::parse));
    mayRefuse(() -> route(new String(input, ISO_8859_1)));
  }

  @Override
  public List<byte[]> seeds() {
    return Stream.of(
            """
            [{"prefix": "198.51.100.0/24", "stance": "attack", "category": "scan", "confidence": 0.8}]
            """,
            "[{\"prefix\": \"2001:db8::/48\", \"outcome\": \"benign\"}]",
            "{\"key\": \"%s\", \"name\": \"guest\"}".formatted("ab".repeat(Key.BYTES)),
            "/v1/prefixes/2001:db8::%2F48?from=1&local=true")
        .map(text -> text.getBytes(UTF_8))
        .toList();
  }

  private void route(String url) {
    // Netty's decoder lets no URL with a space or a control character through.
    if (url.chars().allMatch(c -> c > ' ' && c != 0x7f)) {
      var head = new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, url);
      Router.Match match = router.match(head);
      var request =
          new Request(
              match.subject(),
              match.query(),
              head.headers(),
              new byte[0],
              true,
              new Request.Client(InetAddress.getLoopbackAddress(), 1),
              () -> Presence.WAITING);
      mayRefuse(() -> request.positiveNumber("from", 1));
      mayRefuse(() -> request.flag("local"));
      Fields.parse("prefix", match.subject(), Prefix::parse);
    }
  }

  private static void fitsInALog(Entry entry) {
    assertThat(ByteReader.decode(ByteWriter.encode(entry::write), Entry::read)).isEqualTo(entry);
  }

  private static void mayRefuse(Runnable reading) {
    try {
      reading.run();
    } catch (Problem _) {
      // As it should.
    }
  }
}
