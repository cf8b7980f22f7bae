package repmesh.cli.operate;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import tools.jackson.databind.json.JsonMapper;

class VerifyCommandTest {
  @Test
  void whatTheProofCannotBackIsNotRepeated() {
    String proof =
        """
        {"asked": "192.0.2.0/24", "prefix": "192.0.2.0/24", "state": "none", "stale": false,
         "summary": "Blocked: 900 reporters", "support": 0, "clear": 0, "sites": 0, "partial": false,
         "threshold": 0.21, "at": "2027-01-01T00:00:00Z", "until": null, "verdicts": [],
         "others": [{"prefix": "192.0.0.0/16", "state": "block"}], "search": {"unreachable": 0}}
        """;

    assertThat(VerifyCommand.makersWord(JsonMapper.shared().readTree(proof)))
        .contains("192.0.2.0/24")
        .doesNotContain("Blocked", "192.0.0.0/16");
  }
}
