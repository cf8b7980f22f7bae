package repmesh.node.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import repmesh.node.http.RawClient;
import repmesh.node.http.RawClient.Reply;
import tools.jackson.databind.JsonNode;

/** A node's client, which fails the test on any answer that the node does not document. */
final class CheckedClient {
  private final InetSocketAddress address;
  private final Description description;

  CheckedClient(InetSocketAddress address) {
    this.address = address;
    this.description = new Description(send(RawClient.head("GET", "/openapi.json")).json());
  }

  Description description() {
    return description;
  }

  Reply get(String target) {
    Reply reply = send(RawClient.head("GET", target));
    description.check("GET", target, "", reply);
    return reply;
  }

  /** The body of an answer that must be a 200. */
  JsonNode read(String target) {
    Reply reply = get(target);
    assertThat(reply.status()).as(reply.body()).isEqualTo(200);
    return reply.json();
  }

  /** The body may be written with single quotes. */
  Reply post(String target, String body, String... headers) {
    String json = body.replace('\'', '"');
    Reply reply = send(RawClient.post(target, json, headers));
    description.check("POST", target, json, reply);
    return reply;
  }

  /** Returns once the headers have come. */
  Subscription subscribe(String target, String... headers) throws IOException {
    RawClient stream = connect().send(RawClient.head("GET", target, headers));
    Reply head = stream.replyHead();
    assertThat(head.status()).isEqualTo(200);
    description.check("GET", target, "", head);
    return new Subscription(stream, head.header("Last-Event-ID"), description);
  }

  RawClient connect() throws IOException {
    return new RawClient(address);
  }

  Reply send(String request) {
    try (RawClient client = connect()) {
      client.send(request);
      return request.startsWith("HEAD ") ? client.replyHead() : client.reply();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  record Subscription(RawClient stream, String startId, Description description)
      implements AutoCloseable {
    RawClient.Event next() throws IOException {
      RawClient.Event event = stream.event();
      description.checkEvent(event.data());
      return event;
    }

    @Override
    public void close() throws IOException {
      stream.close();
    }
  }
}
