package repmesh.cli.operate;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import repmesh.core.decision.state.Allowlist;
import repmesh.core.log.entry.Prefix;
import repmesh.core.policy.PolicyChange;
import repmesh.core.policy.PolicyView;
import repmesh.node.config.ConfigException;
import repmesh.sensor.detect.Networks;

/**
 * The changes that make the policy deny, or allow, just what a published list names. A list's
 * entries are known by their note. Each list that names a network has an entry for it, and no entry
 * that was made by hand is touched.
 */
final class ListImport {
  private static final String NOTE_START = "list ";

  private final String note;
  private final String kind;
  private final @Nullable Duration duration;
  private final PolicyDrafting drafting;
  private final Consumer<String> warn;

  /** What is in force for each prefix. */
  private final Map<Prefix, List<PolicyChange>> entries = new TreeMap<>();

  ListImport(
      String name,
      boolean allows,
      @Nullable Duration duration,
      PolicyDrafting drafting,
      Consumer<String> warn) {
    this.note = NOTE_START + name;
    this.kind = allows ? PolicyChange.ALLOW : PolicyChange.DENY;
    this.duration = duration;
    this.drafting = drafting;
    this.warn = warn;
    for (PolicyView.InForce entry : drafting.policy().view().entries()) {
      entries.computeIfAbsent(entry.prefix(), _ -> new ArrayList<>()).add(entry.change());
    }
  }

  List<PolicyChange> changesTo(List<Prefix> networks) {
    boolean denies = kind.equals(PolicyChange.DENY);
    checkIsOfItsKind();
    var wanted = new TreeSet<>(denies ? ListedPrefixes.split(withoutPrivate(networks)) : networks);
    wanted.stream()
        .filter(it -> !it.isReportable())
        .forEach(it -> warn.accept(it + " is wider than any block, and all of it will be allowed"));
    var known = new TreeSet<>(wanted);
    known.addAll(entries.keySet());
    var changes = new ArrayList<PolicyChange>();
    for (Prefix prefix : known) {
      List<PolicyChange> held = entries.getOrDefault(prefix, List.of());
      boolean isImported = held.stream().anyMatch(this::isOwn);
      if (!wanted.contains(prefix)) {
        if (isImported) {
          changes.add(drafting.changeOfList(PolicyChange.REMOVE, prefix, null, note));
        }
      } else if (isImported || held.stream().allMatch(this::mayStandBeside)) {
        if (duration != null
            || held.stream()
                .noneMatch(it -> isOwn(it) && it.untilMillis() == PolicyChange.FOR_GOOD)) {
          changes.add(drafting.changeOfList(kind, prefix, duration, note));
        }
      } else {
        warn.accept(prefix + " is left as it is, since it has another entry");
      }
    }
    drafting.checkRoomFor(changes);
    if (denies) {
      drafting.checkHoldsNoSeat(List.copyOf(wanted));
    }
    return changes;
  }

  private boolean isOwn(PolicyChange entry) {
    return entry.kind().equals(kind) && entry.note().equals(note);
  }

  /** A partner stays allowed when another allow ends, and only a deny by hand outranks its list. */
  private boolean mayStandBeside(PolicyChange entry) {
    return entry.kind().equals(PolicyChange.ALLOW)
        ? kind.equals(PolicyChange.ALLOW)
        : entry.note().startsWith(NOTE_START)
            && (entry.untilMillis() == PolicyChange.FOR_GOOD
                || entry.detail().startsWith(PolicyChange.OF_ITS_LIST));
  }

  /** Or a forgotten {@code --allow} would deny all partners. */
  private void checkIsOfItsKind() {
    if (entries.values().stream()
        .flatMap(List::stream)
        .anyMatch(it ->
            it.note().equals(note)
                && !it.kind().equals(kind)
                && it.detail().startsWith(PolicyChange.OF_ITS_LIST))) {
      throw new ConfigException(
          "the %s was imported %s --allow; nothing has changed. Do the same again, or name another --list"
              .formatted(note, kind.equals(PolicyChange.DENY) ? "with" : "without"));
    }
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
