package repmesh.node.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.handler.codec.http.DefaultHttpHeaders;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import repmesh.core.log.Prefix;
import repmesh.node.enforce.device.Bouncers;
import repmesh.node.enforce.device.Uptime;
import repmesh.node.http.Answer;
import repmesh.node.http.Budget;
import repmesh.node.http.Problem;
import repmesh.node.http.Request;

/** The bans have been in three answers, so only the next one repeats them by itself. */
final class BouncerRoutesTest {
  private static final int BANS = 1_000;

  private final Bouncers bouncers = new Bouncers(List.of("key"), 3_600_000);
  private final Budget answers = new Budget(1);

  BouncerRoutesTest() {
    bouncers.change(
        IntStream.range(0, BANS).mapToObj(i -> Prefix.v4(i << 8, 24)).toList(),
        List.of(),
        Uptime.millis() - 60_000);
    for (long agoMillis = 30_000; agoMillis > 0; agoMillis -= 10_000) {
      bouncers.poll(0, false, Uptime.millis() - agoMillis);
    }
  }

  @Test
  void aRefusedPollSkipsNothing() {
    answers.take(1);
    assertThatThrownBy(this::poll).isInstanceOf(Problem.class);
    assertThat(bouncers.poll(0, false).added()).hasSize(BANS);
  }

  @Test
  void norDoesAnAnswerThatIsCutShort() {
    poll().source().close();
    assertThat(bouncers.poll(0, false).added()).hasSize(BANS);
  }

  @Test
  void aWholeAnswerIsNotGivenAgain() {
    Answer.Streamed answer = poll();
    while (!answer.source().isFinished()) {
      answer.source().next();
    }
    answer.source().close();
    assertThat(bouncers.poll(0, false).added()).isEmpty();
  }

  @Test
  void aQuestionAboutAnAddressWaitsUntilTheLastRunsBansAreBack() {
    var request =
        new Request(
            "",
            Map.of("ip", List.of("192.0.2.7")),
            new DefaultHttpHeaders().add("X-Api-Key", "key"),
            new byte[0],
            false);
    var answer = new BouncerRoutes(bouncers, answers).routes().getLast().handler().handle(request);
    assertThat(answer).isNotDone();

    bouncers.loaded();
    assertThat(answer).isCompleted();
  }

  private Answer.Streamed poll() {
    var request =
        new Request(
            "", Map.of(), new DefaultHttpHeaders().add("X-Api-Key", "key"), new byte[0], false);
    return (Answer.Streamed)
        new BouncerRoutes(bouncers, answers).routes().getFirst().handler().handle(request).join();
  }
}
