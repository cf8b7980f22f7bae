package repmesh.lab.check.drive;

import java.util.ArrayList;
import java.util.List;
import repmesh.lab.check.history.CheckPrefixes;
import repmesh.lab.check.history.PostedVote;
import repmesh.lab.check.history.PostedVote.Says;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** A body to post: a marker, and then verdicts or confirmations. */
record MarkedRequest(int number, boolean confirms, int count, long digest, String json) {
  private static final List<String> CATEGORIES =
      List.of("scan", "bruteforce", "ddos", "exploit", "spam", "c2", "other");

  static MarkedRequest of(CheckPrefixes prefixes, int node, int number, List<PostedVote> votes) {
    boolean confirms = votes.getFirst().says().isConfirmation();
    String marker = prefixes.marker(node, new CheckPrefixes.Marker(number, votes.size() + 1));
    var all = new ArrayList<>(votes);
    all.addFirst(new PostedVote(marker, confirms ? Says.CONFIRM_ATTACK : Says.ATTACK, 1));
    ArrayNode entries = JsonMapper.shared().createArrayNode();
    all.forEach(vote -> write(vote, entries.addObject()));
    var digest = new Digest();
    entries.forEach(digest::add);
    return new MarkedRequest(number, confirms, all.size(), digest.value(), entries.toString());
  }

  String path() {
    return confirms ? "/v1/confirmations" : "/v1/verdicts";
  }

  private static void write(PostedVote vote, ObjectNode entry) {
    entry.put("prefix", vote.prefix());
    if (vote.says().isConfirmation()) {
      entry.put("outcome", vote.says().accuses() ? "attack" : "benign");
    } else {
      entry
          .put("stance", vote.says().accuses() ? "attack" : "clear")
          .put(
              "category",
              CATEGORIES.get(Math.floorMod(vote.prefix().hashCode(), CATEGORIES.size())))
          .put("confidence", vote.percent() / 100.0);
    }
  }
}
