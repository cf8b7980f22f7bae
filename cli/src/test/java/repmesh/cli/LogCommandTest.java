package repmesh.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.cli.Run.repmesh;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import repmesh.core.roster.Charter;
import repmesh.core.roster.Roster;
import repmesh.core.roster.SignedRoster;
import repmesh.node.config.RosterFile;
import repmesh.node.crypto.Ed25519;
import tools.jackson.databind.json.JsonMapper;

/** Against a stand-in for a node, which can give the first entry of a log but not the second. */
class LogCommandTest {
  private static final String ID = "ab".repeat(32);
  private static final Ed25519 SIGNER = Ed25519.generate();
  private static final Roster FIRST =
      Roster.found(
          new Charter("test", List.of(SIGNER.key()), 1),
          Stream.of("liar", "b", "c")
              .map(name ->
                  new Roster.Applicant(Ed25519.generate().key(), name, name, name + ":7401"))
              .toList());
  private static final String OLD_ID = FIRST.rows().getFirst().key().toString();

  @Test
  void theEntriesBeforeOneThatNobodyHoldsAreShownAndTheCommandFails() throws IOException {
    HttpServer node =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    node.createContext("/", LogCommandTest::answer);
    node.start();
    try {
      String api = "http://127.0.0.1:" + node.getAddress().getPort();

      Run run = repmesh("log", "liar", "--all", "--api", api, "--token", "token");

      run.failsWith(1, "holds entry 2");
      assertThat(run.out()).contains("192.0.2.0/24");

      Run json = repmesh("log", "liar", "--all", "--json", "--api", api, "--token", "token");
      assertThat(json.out().lines().map(JsonMapper.shared()::readTree))
          .singleElement()
          .satisfies(
              only -> assertThat(only.get("entries")).hasSize(1),
              only -> assertThat(only.get("incomplete").asBoolean()).isTrue(),
              only -> assertThat(only.get("error").asString()).contains("holds entry 2"));
    } finally {
      node.stop(0);
    }
  }

  @ParameterizedTest
  @CsvSource({"--all, 10005", "--limit=20, 20"})
  void theEndOfALogIsNotWhatTheNodeHadHeardOf(String option, int count) throws IOException {
    HttpServer node =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    node.createContext("/", LogCommandTest::answer);
    node.createContext(
        "/v1/logs/",
        call -> {
          int from =
              Integer.parseInt(call.getRequestURI().getQuery().replaceAll("from=(\\d+).*", "$1"));
          List<String> entries =
              IntStream.rangeClosed(from, 10_005)
                  .limit(10_000)
                  .mapToObj("{'seq':%d,'outcome':'attack','prefix':'192.0.2.0/24'}"::formatted)
                  .toList();
          send(call, 200, "{'entries':" + entries + "}");
        });
    node.start();
    try {
      String api = "http://127.0.0.1:" + node.getAddress().getPort();
      Run run = repmesh("log", "liar", option, "--json", "--api", api, "--token", "token");

      assertThat(JsonMapper.shared().readTree(run.succeeds().out()).findValuesAsString("seq"))
          .hasSize(count)
          .endsWith("10005");
    } finally {
      node.stop(0);
    }
  }

  @Test
  void aSearchByNameCoversTheSeatsEarlierKeys() throws IOException {
    HttpServer node =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    node.createContext("/", LogCommandTest::answer);
    node.createContext(
        "/v1/logs/",
        call ->
            send(
                call,
                200,
                "{'complete':true,'entries':[{'seq':%d,'outcome':'attack','prefix':'192.0.2.0/24'}]}"
                    .formatted(call.getRequestURI().getPath().contains(OLD_ID) ? 9 : 1)));
    node.start();
    try {
      String api = "--api=http://127.0.0.1:" + node.getAddress().getPort();
      Run run = repmesh("log", "liar", "--prefix=192.0.2.0/24", "--json", api, "--token=token");

      var found = JsonMapper.shared().readTree(run.succeeds().out());
      assertThat(found.findValuesAsString("seq")).containsExactly("9", "1");
      assertThat(found.at("/entries/0/reporter").asString()).isEqualTo(OLD_ID);
    } finally {
      node.stop(0);
    }
  }

  @Test
  void aWholeLogByNameNamesThem() throws IOException {
    HttpServer node =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    node.createContext("/", LogCommandTest::answer);
    node.createContext("/v1/logs/", call -> send(call, 200, "{'entries':[]}"));
    node.start();
    try {
      String api = "--api=http://127.0.0.1:" + node.getAddress().getPort();
      Run run = repmesh("log", "liar", "--all", "--json", api, "--token=token").succeeds();

      assertThat(JsonMapper.shared().readTree(run.out()).at("/earlier_keys/0").asString(""))
          .isEqualTo(OLD_ID);
      assertThat(run.err()).contains("repmesh log " + OLD_ID + " --all");
    } finally {
      node.stop(0);
    }
  }

  private static void answer(HttpExchange call) throws IOException {
    String target = call.getRequestURI().toString();
    if (target.equals("/v1/roster")) {
      Roster next = FIRST.rotate("liar", Ed25519.generate().key());
      send(call, 200, RosterFile.format(SignedRoster.unsigned(next).signedBy(SIGNER)));
    } else if (!target.startsWith("/v1/logs/")) {
      send(
          call,
          200,
          "{'reporters':[{'id':'" + ID + "','name':'liar','guest':false,'last_seq':1}]}");
    } else if (target.contains("from=1&limit=1&")) {
      send(call, 200, "{'entries':[{'seq':1,'outcome':'attack','prefix':'192.0.2.0/24'}]}");
    } else {
      send(call, 503, "{'detail':'no node within reach holds entry 2'}");
    }
  }

  private static void send(HttpExchange call, int status, String json) throws IOException {
    byte[] body = json.replace('\'', '"').getBytes(UTF_8);
    call.sendResponseHeaders(status, body.length);
    call.getResponseBody().write(body);
    call.close();
  }
}
