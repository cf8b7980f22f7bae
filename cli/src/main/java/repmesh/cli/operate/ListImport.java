package repmesh.cli.operate;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import repmesh.core.decision.state.Allowlist;
import repmesh.core.log.entry.Prefix;
import repmesh.core.policy.PolicyChange;
import repmesh.sensor.detect.Networks;
import tools.jackson.databind.JsonNode;

/**
 * The changes that make the policy deny just what a published list names. A list's entries are
 * known by their note, and no other entry is touched.
 */
final class ListImport {
  private final String note;
  private final PolicyDrafting drafting;
  private final Consumer<String> warn;

  /** When each prefix's newest entry of this list was made, and its oldest other one. */
  private final Map<Prefix, Long> imported = new TreeMap<>();

  private final Map<Prefix, Long> ofOthers = new TreeMap<>();

  /** {@code policy} is the node's list of what is in force. */
  ListImport(String name, JsonNode policy, PolicyDrafting drafting, Consumer<String> warn) {
    this.note = "list " + name;
    this.drafting = drafting;
    this.warn = warn;
    for (JsonNode entry : policy.required("entries")) {
      boolean isOwn =
          entry.required("kind").asString().equals(PolicyChange.DENY)
              && entry.required("note").asString().equals(note);
      (isOwn ? imported : ofOthers)
          .merge(
              Prefix.parseAnyLength(entry.required("prefix").asString()),
              Instant.parse(entry.required("since").asString()).toEpochMilli(),
              isOwn ? Math::max : Math::min);
    }
  }

  /**
   * A change replaces all older entries of its prefix, so none is made that would end another's.
   */
  List<PolicyChange> changesTo(List<Prefix> networks) {
    var wanted = new TreeSet<>(ListedPrefixes.split(withoutPrivate(networks)));
    var differing = new TreeSet<>(wanted);
    differing.addAll(imported.keySet());
    differing.removeIf(prefix -> wanted.contains(prefix) && imported.containsKey(prefix));
    var changes = new ArrayList<PolicyChange>();
    for (Prefix prefix : differing) {
      Long ownMillis = imported.get(prefix);
      if (ownMillis != null && ownMillis < ofOthers.getOrDefault(prefix, 0L)) {
        changes.add(drafting.removalUpTo(prefix, ownMillis, note));
      } else if (ofOthers.containsKey(prefix)) {
        warn.accept(prefix + " is left as it is, since it has another entry");
      } else if (wanted.contains(prefix)) {

        changes.add(drafting.change(PolicyChange.DENY, prefix, false, null, note));
      } else {
        changes.add(drafting.change(PolicyChange.REMOVE, prefix, false, null, note));
      }
    }
    drafting.checkRoomFor(changes);
    drafting.checkHoldsNoSeat(List.copyOf(wanted));
    return changes;
  }

  private List<Prefix> withoutPrivate(List<Prefix> networks) {
    var own = new Allowlist(Networks.PRIVATE);
    List<Prefix> rest = networks.stream().flatMap(one -> own.subtractFrom(one).stream()).toList();
    if (!rest.equals(networks)) {
      warn.accept("private, loopback and multicast addresses are left out");
    }
    return rest;
  }
}
