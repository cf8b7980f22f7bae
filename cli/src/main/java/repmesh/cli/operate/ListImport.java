package repmesh.cli.operate;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import repmesh.core.decision.state.Allowlist;
import repmesh.core.log.entry.Prefix;
import repmesh.core.policy.PolicyChange;
import repmesh.core.policy.PolicyView;
import repmesh.sensor.detect.Networks;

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

  ListImport(String name, PolicyDrafting drafting, Consumer<String> warn) {
    this.note = "list " + name;
    this.drafting = drafting;
    this.warn = warn;
    for (PolicyView.InForce entry : drafting.policy().view().entries()) {
      boolean isOwn = !entry.allows() && entry.change().note().equals(note);
      (isOwn ? imported : ofOthers)
          .merge(entry.prefix(), entry.change().placeMillis(), isOwn ? Math::max : Math::min);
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
        changes.add(drafting.changeUpTo(PolicyChange.REMOVE, prefix, ownMillis, note));
      } else if (ofOthers.containsKey(prefix)) {
        warn.accept(prefix + " is left as it is, since it has another entry");
      } else {
        String kind = wanted.contains(prefix) ? PolicyChange.DENY : PolicyChange.REMOVE;
        changes.add(drafting.changeUpTo(kind, prefix, drafting.lastPlaceOf(prefix), note));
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
