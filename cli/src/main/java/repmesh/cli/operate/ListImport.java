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
 * known by their note. Each list that names a network has an entry for it, and no entry that was
 * made by hand is touched.
 */
final class ListImport {
  private static final String NOTE_START = "list ";

  private final String note;
  private final PolicyDrafting drafting;
  private final Consumer<String> warn;

  /** What is in force for each prefix. */
  private final Map<Prefix, List<PolicyChange>> entries = new TreeMap<>();

  ListImport(String name, PolicyDrafting drafting, Consumer<String> warn) {
    this.note = NOTE_START + name;
    this.drafting = drafting;
    this.warn = warn;
    for (PolicyView.InForce entry : drafting.policy().view().entries()) {
      entries.computeIfAbsent(entry.prefix(), _ -> new ArrayList<>()).add(entry.change());
    }
  }

  List<PolicyChange> changesTo(List<Prefix> networks) {
    var wanted = new TreeSet<>(ListedPrefixes.split(withoutPrivate(networks)));
    var known = new TreeSet<>(wanted);
    known.addAll(entries.keySet());
    var changes = new ArrayList<PolicyChange>();
    for (Prefix prefix : known) {
      List<PolicyChange> held = entries.getOrDefault(prefix, List.of());
      boolean isImported = held.stream().anyMatch(this::isOwn);
      if (isImported == wanted.contains(prefix)) {
        continue;
      }
      if (isImported || held.stream().allMatch(ListImport::isOfAList)) {
        changes.add(
            drafting.changeOfList(
                isImported ? PolicyChange.REMOVE : PolicyChange.DENY, prefix, note));
      } else {
        warn.accept(prefix + " is left as it is, since it has another entry");
      }
    }
    drafting.checkRoomFor(changes);
    drafting.checkHoldsNoSeat(List.copyOf(wanted));
    return changes;
  }

  private boolean isOwn(PolicyChange entry) {
    return entry.kind().equals(PolicyChange.DENY) && entry.note().equals(note);
  }

  private static boolean isOfAList(PolicyChange entry) {
    return entry.kind().equals(PolicyChange.DENY)
        && entry.untilMillis() == PolicyChange.FOR_GOOD
        && entry.note().startsWith(NOTE_START);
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
