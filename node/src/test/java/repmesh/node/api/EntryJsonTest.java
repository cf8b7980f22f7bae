package repmesh.node.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.node.http.Answer;
import repmesh.node.http.Problem;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

final class EntryJsonTest {
  private static final String GOOD =
      "{'prefix':'198.51.100.0/24','stance':'attack','category':'c2','confidence':0.8}";

  @Test
  void readsBothKindsOfEntry() {
    assertThat(verdicts("[" + GOOD + "]"))
        .containsExactly(new Entry(Kind.ATTACK, Prefix.parse("198.51.100.0/24"), Category.C2, 80));
    assertThat(EntryJson.confirmations(bytes("[{'outcome':'benign','prefix':'2001:DB8::/32'}]")))
        .containsExactly(Entry.confirmation(Prefix.parse("2001:db8::/32"), false));
  }

  @ParameterizedTest
  @CsvSource({"0,0", "1,100", "0.285,29", "0.994,99", "0.995,100", "5e-1,50", "1e-999999999,0"})
  void roundsConfidenceToTwoDecimals(String written, int hundredths) {
    assertThat(verdicts("[" + GOOD.replace("0.8", written) + "]").getFirst().confidence())
        .isEqualTo(hundredths);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          .0/24             | .1/24                  | prefix
          /24               | /33                    | prefix
          /24               | ``                     | prefix
          198.51.100.0/24   | 10.0.0.0/8             | prefix
          198.51.100.0/24   | 2001::/16              | prefix
          198.51.100.0/24   | example.org/24         | prefix
          '198.51.100.0/24' | ['198.51.100.0/24']    | prefix
          attack            | benign                 | stance
          attack            | ATTACK                 | stance
          'attack'          | null                   | stance
          'c2'              | 2                      | category
          'category':'c2',  | ``                     | category
          0.8               | 1.001                  | confidence
          0.8               | -0.001                 | confidence
          0.8               | 1e999999999            | confidence
          0.8               | '0.8'                  | confidence
          0.8               | true                   | confidence
          0.8               | 0.8,'confidence':0.8   | confidence
          0.8               | 0.8,'outcome':'attack' | outcome
          """)
  void namesTheEntryAndFieldAtFault(String good, String bad, String field) {
    JsonNode problem = refusal("[" + GOOD + "," + GOOD.replace(good, bad) + "," + GOOD + "]");
    assertThat(problem.get("status").asInt()).isEqualTo(400);
    assertThat(problem.get("entry").asInt()).isEqualTo(1);
    assertThat(problem.get("field").asString()).isEqualTo(field);
    assertThat(problem.get("detail").asString()).startsWith("Entry 1: '" + field + "'");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "[]",
        "null",
        "#",
        "[#",
        "[#,",
        "[#,]",
        "[#] x",
        "[#][#]",
        "[#]]",
        "[#,null]",
        "[[#]]",
        "[# #]",
        "[{'confidence':NaN}]",
        "[{'prefix':",
        "[#}"
      })
  void refusesWhatIsNotOneArrayOfEntries(String body) {
    JsonNode problem = refusal(body.replace("#", GOOD));
    assertThat(problem.get("status").asInt()).isEqualTo(400);
    assertThat(problem.get("detail").asString()).doesNotContain("Feature", "Source");
  }

  @Test
  void aRequestHoldsFiveThousandEntriesAndNoMore() {
    assertThat(verdicts(Collections.nCopies(5_000, GOOD).toString())).hasSize(5_000);
    assertThat(refusal(Collections.nCopies(5_001, GOOD).toString()).get("status").asInt())
        .isEqualTo(413);
  }

  @Test
  void aDamagedBodyIsReadOrRefusedAndNothingElse() {
    var random = new Random(1);
    int refused = 0;
    for (int i = 0; i < 20_000; i++) {
      byte[] body = bytes("[" + GOOD + "," + GOOD + "]");
      for (int damage = random.nextInt(3); damage >= 0; damage--) {
        body[random.nextInt(body.length)] = (byte) (random.nextBoolean() ? random.nextInt() : 0);
      }
      try {
        assertThat(EntryJson.verdicts(body)).hasSize(2);
      } catch (Problem problem) {
        assertThat(document(problem).get("status").asInt()).isEqualTo(400);
        refused++;
      }
    }
    assertThat(refused).isPositive();
  }

  private static JsonNode refusal(String body) {
    return document(catchThrowableOfType(Problem.class, () -> verdicts(body)));
  }

  private static JsonNode document(Problem problem) {
    return JsonMapper.shared().readTree(((Answer.Whole) problem.toAnswer()).body());
  }

  private static List<Entry> verdicts(String body) {
    return EntryJson.verdicts(bytes(body));
  }

  private static byte[] bytes(String json) {
    return json.replace('\'', '"').getBytes(UTF_8);
  }
}
