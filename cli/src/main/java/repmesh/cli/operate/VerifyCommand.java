package repmesh.cli.operate;

import java.nio.file.Path;
import java.time.DateTimeException;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.StringJoiner;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import repmesh.cli.print.Result;
import repmesh.cli.print.Show;
import repmesh.core.roster.RefusedException;
import repmesh.core.roster.Roster;
import repmesh.core.roster.SignedRoster;
import repmesh.node.config.RosterFile;
import repmesh.node.config.RosterRules;
import repmesh.node.config.TextFile;
import repmesh.node.crypto.Ed25519;
import repmesh.node.proof.ProofCheck;
import repmesh.node.proof.ProofCheck.Former;
import repmesh.node.proof.ProofCheck.Shown;
import repmesh.node.proof.ProofFile;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** {@code repmesh verify}: checks a proof, with no node. */
@Command(
    name = "verify",
    description = {
      "Check a proof from `why --proof` against the roster, offline.",
      "Exit 1 if it was altered, or tells of a block and shows no quorum."
    },
    footerHeading = "%nExamples:%n",
    footer = {"  repmesh verify block.json --roster roster.json"})
public final class VerifyCommand implements Callable<Integer> {
  @Parameters(paramLabel = "FILE", description = "The proof.")
  private Path file;

  @Option(
      names = "--roster",
      required = true,
      paramLabel = "FILE",
      description = "Your own copy of the roster. Whoever can replace it can forge a proof.")
  private Path rosterFile;

  @Option(
      names = "--verdict-life-seconds",
      paramLabel = "S",
      description = "How long a verdict counts in that mesh. Default: as the roster says.")
  private int lifeSeconds;

  @Option(
      names = "--as-of",
      paramLabel = "TIME",
      description = "Count the seats that counted then, for a proof from before the mesh grew.")
  private Instant asOf = Instant.now();

  // Counts keys that have been retired. Off, since their thief can sign for any time. Use it for a
  // block from before a change of roster: journal/why-after-a-change-of-roster.md.
  @Option(
      names = "--former-roster",
      description = "Count by the earlier, signed roster that the proof holds, retired keys too.")
  private boolean byFormerRoster;

  @Mixin private Result result;

  @Override
  public Integer call() {
    Roster roster =
        TextFile.read("roster", rosterFile, VerifyCommand::checkedRoster).at(asOf.toEpochMilli());
    if (lifeSeconds == 0) {
      lifeSeconds = (int) (RosterRules.of(roster).lifeMillis() / 1_000);
    }
    var check = new ProofCheck(roster, Ed25519.verifier(), lifeSeconds * 1_000L);
    TextFile.readExactly("proof", file, text -> show(ProofFile.parse(text), check, roster));
    return 0;
  }

  private static Roster checkedRoster(String text) {
    SignedRoster signed = RosterFile.parse(text);
    signed.check(Ed25519.verifier());
    return signed.roster();
  }

  private Shown show(ProofFile proof, ProofCheck check, Roster roster) {
    Shown byOwn = check.check(proof);
    Former former = byFormerRoster ? check.former(proof).orElse(null) : null;
    Shown shown = former == null ? byOwn : former.check().check(proof);
    String finding =
        "%s at %s accused %s within one verdict life: %s of the %,d seats at full credibility"
            .formatted(
                Show.count(shown.accusers(), "seat", "seats"),
                Show.count(shown.sites(), "site", "sites"),
                shown.prefix(),
                Show.percent(shown.support()),
                (former == null ? roster : former.roster()).seatCount());
    if (shown.claimsBlock() && !shown.quorum()) {
      throw new RefusedException(
          "it is unaltered, but proves no block: only %s; %s"
              .formatted(finding, remedy(proof, roster)));
    }
    var text = new StringJoiner(System.lineSeparator());
    text.add("The proof is unaltered, and every signature in it is genuine.");
    text.add(finding + (shown.quorum() ? ", which is a quorum." : ", which is no quorum."));
    if (former != null) {
      text.add(
          "That is by version %d of the roster. A key that was retired since could have signed later, with a false time."
              .formatted(former.roster().version()));
    }
    if (shown.uncounted() > 0) {
      text.add(
          "Not counted, for lack of a page, as of another time, or because the key is retired: %s."
              .formatted(Show.count(shown.uncounted(), "verdict", "verdicts")));
    }
    text.add(
        "State, expiry and credibility are on the word of %s:".formatted(shown.maker().name()));
    result.print(text.add("").add(makersWord(proof.content())).toString(), fields(shown));
    return shown;
  }

  /**
   * The maker may be a liar, who must not get to write to a terminal. So its own sentence is left
   * out, and what it says of other prefixes, for which the proof holds nothing.
   */
  static String makersWord(JsonNode proof) {
    try {
      ObjectNode why = (ObjectNode) proof.deepCopy();
      why.remove("summary");
      why.putArray("others");
      why.path("verdicts").forEach(row -> ((ObjectNode) row).put("signed", row.has("page")));
      return new WhyReport(why).text(false).replaceAll("[\\p{Cc}&&[^\\n]]", "?");
    } catch (JacksonException | DateTimeException _) {
      throw new RefusedException("its maker left out a field, or wrote nonsense in one");
    }
  }

  private String remedy(ProofFile proof, Roster roster) {
    long version = proof.content().at("/proof/roster_version").asLong();
    long life = proof.content().path("verdict_life_seconds").asLong();
    if (!byFormerRoster && proof.content().path("proof").has("former_roster")) {
      return "it was made under the earlier seats of roster version %d, which it holds; to count by those, give --former-roster"
          .formatted(version);
    }
    if (!byFormerRoster && version != roster.version()) {
      return "try version %d of the roster, under which it was made".formatted(version);
    }
    if (!proof.content().at("/evidence/roster_known").asBoolean(true)) {
      return "its maker had no record of the roster of that time; make it at a node that was fresh then";
    }
    return life > lifeSeconds
        ? "if verdicts do count for %d s in that mesh, give --verdict-life-seconds".formatted(life)
        : "make it again when more witnesses are within reach";
  }

  private static Map<String, Object> fields(Shown shown) {
    var fields = new LinkedHashMap<String, Object>();
    fields.put("valid", true);
    fields.put("prefix", shown.prefix().toString());
    fields.put("quorum", shown.quorum());
    fields.put("support", shown.support());
    fields.put("accusers", shown.accusers());
    fields.put("sites", shown.sites());
    fields.put("uncounted", shown.uncounted());
    fields.put("made_by", shown.maker().key().toString());
    return fields;
  }
}
