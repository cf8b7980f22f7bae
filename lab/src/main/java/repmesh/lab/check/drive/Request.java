package repmesh.lab.check.drive;

import java.util.ArrayList;
import java.util.List;
import repmesh.lab.check.history.Prefixes;
import repmesh.lab.check.history.Vote;
import repmesh.lab.check.history.Vote.Says;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** A body to post: a marker, and then verdicts or confirmations. */
record Request(int number, boolean confirms, int count, long digest, String json) {
  private static final List<String> CATEGORIES =
      List.of("scan", "bruteforce", "ddos", "exploit", "spam", "c2", "other");

  static Request of(Prefixes prefixes, int node, int number, List<Vote> votes) {
    boolean confirms = votes.getFirst().says().isConfirmation();
    String marker = prefixes.marker(node, new Prefixes.Marker(number, votes.size() + 1));
    var all = new ArrayList<>(votes);
    all.addFirst(new Vote(marker, confirms ? Says.CONFIRM_ATTACK : Says.ATTACK, 1));
    ArrayNode entries = JsonMapper.shared().createArrayNode();
    all.forEach(vote -> write(vote, entries.addObject()));
    var digest = new Digest();
    entries.forEach(digest::add);
    return new Request(number, confirms, all.size(), digest.value(), entries.toString());
  }

  String path() {
    return confirms ? "/v1/confirmations" : "/v1/verdicts";
  }

  private static void write(Vote vote, ObjectNode entry) {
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
