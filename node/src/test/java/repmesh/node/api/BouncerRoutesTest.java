package repmesh.node.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.io.ByteArrayOutputStream;
import java.net.InetAddress;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import repmesh.core.log.entry.Prefix;
import repmesh.node.config.Enforcing;
import repmesh.node.config.Limiting;
import repmesh.node.enforce.device.BouncerLimits;
import repmesh.node.enforce.device.Bouncers;
import repmesh.node.enforce.device.Uptime;
import repmesh.node.http.Answer;
import repmesh.node.http.Budget;
import repmesh.node.http.Presence;
import repmesh.node.http.Problem;
import repmesh.node.http.Request;
import repmesh.node.http.Source;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The bans have been in three answers, so only the next one repeats them by itself. */
final class BouncerRoutesTest {
  private static final long CONNECTION = 1;
  private static final int BANS = 1_000;
  private static final Bouncers.Client CLIENT = new Bouncers.Client(0, "192.0.2.1", "nginx", true);

  private final Bouncers bouncers =
      new Bouncers(
          new Enforcing.ToBouncers(
              List.of("key", "second-key"),
              List.of(),
              List.of("address-key"),
              List.of(),
              List.of("key")),
          3_600_000);
  private final Budget answers = new Budget(1);
  private BouncerLimits limits = limits(new Limiting(1, 1, 1, "captcha"));

  BouncerRoutesTest() {
    bouncers.change(
        IntStream.range(0, BANS).mapToObj(i -> Prefix.v4(i << 8, 24)).toList(),
        List.of(),
        Uptime.millis() - 600_000);
    for (long agoMillis = 30_000; agoMillis > 0; agoMillis -= 10_000) {
      bouncers.poll(CLIENT, CONNECTION, false, Uptime.millis() - agoMillis);
    }
  }

  @Test
  void aRefusedPollSkipsNothing() {
    answers.take(1);
    assertThatThrownBy(this::poll).hasCauseInstanceOf(Problem.class);
    assertThat(bouncers.poll(CLIENT, CONNECTION, false, Uptime.millis()).added()).hasSize(BANS);
  }

  @Test
  void norDoesAnAnswerThatIsCutShort() {
    poll().source().close();
    assertThat(bouncers.poll(CLIENT, CONNECTION, false, Uptime.millis()).added()).hasSize(BANS);
  }

  @Test
  void aWholeAnswerIsNotGivenAgain() {
    Answer.Streamed answer = poll();
    while (!answer.source().isFinished()) {
      answer.source().next();
    }
    answer.source().close();
    assertThat(bouncers.poll(CLIENT, CONNECTION, false, Uptime.millis()).added()).isEmpty();
  }

  @Test
  void aLongAnswerEndsInAChunkOfOneByte() {
    Source source = poll().source();
    byte[] last = null;
    while (!source.isFinished()) {
      last = source.next();
    }
    assertThat(last).containsExactly('}');
  }

  @Test
  void aQuestionAboutAnAddressWaitsUntilTheLastRunsBansAreBack() {
    var answer = ask("/v1/decisions?ip=192.0.2.7", "key", "nginx", "192.0.2.1");
    assertThat(answer).isNotDone();

    bouncers.loaded();
    assertThat(answer).isCompleted();
  }

  @ParameterizedTest
  @CsvSource({
    "'',key,nginx/2,192.0.2.1,0",
    "'',key,nginx,192.0.2.2,1000",
    "'',key,caddy,192.0.2.1,1000",
    "'',second-key,nginx,192.0.2.1,1000",
    "'',key,Crowdsec-Bouncer-Traefik-Plugin/1.8,192.0.2.1,65536",
    "'',address-key,nginx,192.0.2.1,65536",
    "scopes=Ip,key,nginx,192.0.2.1,65536",
    "startup=true&scopes=country,key,nginx,192.0.2.1,0"
  })
  void eachBouncerHasItsOwnPlaceAndGetsWhatItUnderstands(
      String query, String key, String agent, String address, int bans) {
    bouncers.poll(CLIENT, CONNECTION, false, Uptime.millis());
    assertThat(
            json(ask("/v1/decisions/stream?" + query, key, agent, address).join())
                .get("new")
                .size())
        .isEqualTo(bans);
  }

  @ParameterizedTest
  @CsvSource({
    "ip=0.0.1.7,1",
    "ip=::ffff:0.0.1.7,1",
    "ip=::ffff:0:107,1",
    "ip=fe80::1%25eth0,0",
    "scope=ip&value=0.0.1.7,1",
    "ip=0.0.1.7&type=captcha,0",
    "ip=0.0.1.7&origins=CAPI,1",
    "scope=Country&value=FR,0",
    "range=0.0.0.0/22,0",
    "range=0.0.0.0/22&contains=false,4",
    "type=ban,1000",
    "limit=100&offset=950,50"
  })
  void aQuestionIsAnsweredAsCrowdSecWould(String query, int bans) {
    bouncers.loaded();
    JsonNode answer = json(ask("/v1/decisions?" + query, "key", "nginx", "192.0.2.1").join());
    assertThat(answer.size()).isEqualTo(bans);
    assertThat(bans == 0 ? answer.isNull() : answer.isArray()).isTrue();
  }

  @Test
  void aLimitIsACaptchaAndNeverTouchesABan() {
    limits
        .device()
        .change(
            List.of(Prefix.parse("198.51.100.0/24"), Prefix.parse("0.0.1.7/32")),
            List.of(Prefix.parse("0.0.2.0/24")),
            Uptime.millis());
    assertThat(types("ip=198.51.100.7", "php-bouncer")).containsExactly("captcha");
    assertThat(types("ip=198.51.100.7&type=ban", "php-bouncer")).isEmpty();
    assertThat(types("ip=0.0.1.7", "php-bouncer")).containsExactly("ban");

    JsonNode poll = json(ask("/v1/decisions/stream", "key", "php-bouncer", "192.0.2.1").join());
    assertThat(poll.get("deleted")).isEmpty();
    assertThat(poll.get("new").findValuesAsString("id")).hasSize(BANS + 1).doesNotHaveDuplicates();
    assertThat(poll.get("new").get(BANS).toString()).contains("captcha", "198.51.100.0/24");
  }

  @ParameterizedTest
  @CsvSource({
    "crowdsec-firewall-bouncer/v0.0.25, captcha, false",
    "crowdsec-nginx-bouncer/v1.0, , false",
    "a-router-script/1, , false",
    "Crowdsec-Bouncer-Traefik-Plugin/1.X.X, , false",
    "crowdsec-nginx-bouncer/v1.0, captcha, true",
    "crowdsec-custom-bouncer/v1, throttle, true"
  })
  void aBouncerThatMayBanInItsPlaceHearsOfNoLimit(String agent, String type, boolean isTold) {
    limits = limits(new Limiting(1, 1, 1, type));
    limits.device().change(List.of(Prefix.parse("198.51.100.0/24")), List.of(), Uptime.millis());
    assertThat(types("ip=198.51.100.7", agent)).isEqualTo(isTold ? List.of(type) : List.of());
  }

  @Test
  void aBanThatBecomesALimitIsNotInBothLists() {
    List<Prefix> one = List.of(Prefix.v4(1 << 8, 24));
    bouncers.change(List.of(), one, Uptime.millis());
    limits.device().change(one, List.of(), Uptime.millis());

    JsonNode poll = json(ask("/v1/decisions/stream", "key", "php-bouncer", "192.0.2.1").join());

    assertThat(poll.findValuesAsString("value")).filteredOn("0.0.1.0/24"::equals).hasSize(1);
    assertThat(poll.get("deleted").findValuesAsString("type")).containsExactly("ban");
  }

  @Test
  void theLimitComesOnceTheEndOfTheBanHasBeenTold() {
    List<Prefix> one = List.of(Prefix.v4(1 << 8, 24));
    var client = new Bouncers.Client(0, "192.0.2.1", "php-bouncer", true);
    bouncers.change(List.of(), one, Uptime.millis() - 60_000);
    limits.device().change(one, List.of(), Uptime.millis());
    for (long agoMillis = 50_000; agoMillis > 10_000; agoMillis -= 10_000) {
      bouncers.poll(client, CONNECTION, false, Uptime.millis() - agoMillis);
    }

    JsonNode poll = json(ask("/v1/decisions/stream", "key", "php-bouncer", "192.0.2.1").join());

    assertThat(poll.get("deleted")).isEmpty();
    assertThat(poll.get("new").findValuesAsString("type")).containsExactly("captcha");
  }

  private BouncerLimits limits(Limiting limiting) {
    return new BouncerLimits(
        new Enforcing.ToBouncers(List.of(), List.of(), List.of()), 120_000, limiting, bouncers);
  }

  private List<String> types(String query, String agent) {
    bouncers.loaded();
    return json(ask("/v1/decisions?" + query, "key", agent, "192.0.2.1").join())
        .findValuesAsString("type");
  }

  private Answer.Streamed poll() {
    return (Answer.Streamed) ask("/v1/decisions/stream", "key", "nginx", "192.0.2.1").join();
  }

  private CompletableFuture<Answer> ask(String url, String key, String agent, String address) {
    var target = new QueryStringDecoder(url);
    var headers = new DefaultHttpHeaders().add("X-Api-Key", key).add("User-Agent", agent);
    var request =
        new Request(
            "",
            target.parameters(),
            headers,
            new byte[0],
            false,
            new Request.Client(InetAddress.ofLiteral(address), CONNECTION),
            () -> Presence.WAITING);
    var routes =
        new BouncerRoutes(bouncers, limits, new Offload(Runnable::run, Runnable::run), answers)
            .routes();
    return routes.stream()
        .filter(route -> route.method().equals("GET") && route.path().equals(target.path()))
        .findAny()
        .orElseThrow()
        .handler()
        .handle(request);
  }

  private static JsonNode json(Answer answer) {
    var body = new ByteArrayOutputStream();
    switch (answer) {
      case Answer.Whole whole -> body.writeBytes(whole.body());
      case Answer.Streamed streamed -> {
        while (!streamed.source().isFinished()) {
          body.writeBytes(Objects.requireNonNull(streamed.source().next()));
        }
      }
    }
    return JsonMapper.shared().readTree(body.toByteArray());
  }
}
