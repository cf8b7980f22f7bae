package repmesh.cli.operate;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** A fresh node marks single rows, and so must the tables that are made of them. */
final class StaleRowsTest {
  private static final String REST =
      "'since':'2027-01-01T00:00:00Z','until':'2027-01-01T01:00:00Z','kind':'deny','author':'a','signers':[],'note':''";
  private static final String ROWS =
      "[{'prefix':'45.0.1.0/24',%s},{'prefix':'45.0.2.0/24','stale':true,%<s}]".formatted(REST);

  @Test
  void aBlockThatMayBeOverIsMarked() {
    onlyTheSecondIsMarked(BlocksCommand.text(answer("'total':2,'local_total':0,'blocks':" + ROWS)));
  }

  @Test
  void aQuorumWithoutACertificateIsNotPutDownToTheNodesOwnSensor() {
    String rows = ROWS.replace("'stale':true", "'certified':false");

    String text =
        BlocksCommand.text(answer("'total':0,'blocks':[],'local_total':2,'local':" + rows));

    assertThat(text).doesNotContain("own sensor");
    assertThat(text.lines().filter(line -> line.contains("a quorum, not yet certified")))
        .singleElement()
        .asString()
        .startsWith("45.0.2.0/24");
  }

  @Test
  void anEntryOfThePolicyThatMayBeOverIsMarked() {
    onlyTheSecondIsMarked(PolicyReport.entries(answer("'entries':" + ROWS)));
  }

  private static JsonNode answer(String fields) {
    return JsonMapper.shared().readTree(("{'stale':false," + fields + "}").replace('\'', '"'));
  }

  private static void onlyTheSecondIsMarked(String text) {
    assertThat(text.lines().filter(line -> line.contains("STALE")))
        .singleElement()
        .asString()
        .startsWith("45.0.2.0/24");
  }
}
