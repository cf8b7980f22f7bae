package repmesh.node.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.StringWriter;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import repmesh.core.decision.state.Decision;
import repmesh.core.decision.state.State;
import repmesh.core.explain.Explanation;
import repmesh.core.explain.PastState;
import repmesh.core.explain.Subject;
import repmesh.core.explain.TallyBasis;
import repmesh.core.log.entry.Prefix;
import repmesh.core.roster.Rules;
import repmesh.core.status.Condition;
import repmesh.node.fuzz.MemoryMesh;
import tools.jackson.databind.json.JsonMapper;

class PastReasonsTest {
  @ParameterizedTest
  @CsvSource({"0, none", "1, unknown"})
  void aLogOutOfReachMayHideAWatch(int unreachable, String state) {
    var core = MemoryMesh.startedNode((_, _, _) -> {});
    Prefix prefix = Prefix.parse("192.0.2.0/24");
    Decision decision = core.decisions().decide(prefix);
    var basis = new TallyBasis(core.directory().roster(), Rules.DEFAULT, null, true);
    var why =
        new Explanation(
            new Subject(prefix, State.NONE, decision, false, null, null, null, Map.of()),
            core.directory().get(0),
            false,
            0,
            basis,
            basis,
            List.of(),
            new Explanation.Progress(true, 4, 4, unreachable));
    var past = new PastState(why.atMillis(), Condition.FRESH, Rules.DEFAULT, List.of(), List.of());

    var text = new StringWriter();
    try (var out = JsonMapper.shared().createGenerator(text)) {
      new PastReasons(why, past, 0).write(out.writeStartObject());
    }

    assertThat(JsonMapper.shared().readTree(text.toString()).get("state").asString())
        .isEqualTo(state);
  }
}
