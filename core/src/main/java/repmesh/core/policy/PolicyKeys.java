package repmesh.core.policy;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.ByteReader;
import repmesh.core.roster.Key;
import repmesh.core.roster.RefusedException;
import repmesh.core.roster.Roster;

/**
 * Who may change the policy, as a roster's settings say.
 *
 * @param needed how many keys sign all that one alone may not
 * @param floorMillis older changes are void. It moves when a key is taken away: that voids the
 *     removals which the key signed, and what they removed must not come back
 * @param takesOutcomes whether several keys may also say how prefixes turned out
 * @param outcomesSinceMillis older outcomes are void. It moves when outcomes are turned off, so
 *     that a node which misses that roster cannot bring them back
 */
public record PolicyKeys(
    List<Named> keys,
    int needed,
    long floorMillis,
    boolean takesOutcomes,
    long outcomesSinceMillis) {
  public static final PolicyKeys NONE = new PolicyKeys(List.of(), 2, 0);

  static final int MAX_KEYS = 32;

  private static final String KEY = "policy_key";
  private static final String ON_CALL_KEY = "policy_on_call_key";
  private static final String REMOVED_KEY = "policy_removed_key";
  private static final String NEEDED = "policy_signatures_needed";
  private static final String FLOOR = "policy_floor_millis";
  private static final String OUTCOMES = "policy_outcomes";
  private static final String OUTCOMES_SINCE = "policy_outcomes_since_millis";

  /** Any key may allow alone. One that is {@code onCallOnly} is never one of several. */
  public record Named(String name, Key key, boolean onCallOnly) {
    public Named {
      ByteReader.require(
          name.matches("[\\w.@-]{1,40}"), "a key's name is up to 40 letters, digits and . _ @ -");
    }

    /** Parses {@code NAME=ID}. */
    public static Named parse(String text, boolean onCallOnly) {
      String[] parts = text.split("=", 2);
      ByteReader.require(parts.length == 2, "a policy key is written NAME=ID");
      return new Named(parts[0], Key.parse(parts[1]), onCallOnly);
    }
  }

  public PolicyKeys {
    keys = List.copyOf(keys);
    ByteReader.require(keys.size() <= MAX_KEYS, "a mesh has at most 32 policy keys");
    ByteReader.require(
        new TreeSet<>(keys.stream().map(Named::key).toList()).size() == keys.size()
            && new TreeSet<>(keys.stream().map(Named::name).toList()).size() == keys.size(),
        "a policy key or its name is listed twice");
    ByteReader.require(
        needed >= 2 && needed <= MAX_KEYS, "a change of the policy needs 2 to 32 signatures");
  }

  public PolicyKeys(List<Named> keys, int needed, long floorMillis) {
    this(keys, needed, floorMillis, false);
  }

  public PolicyKeys(List<Named> keys, int needed, long floorMillis, boolean takesOutcomes) {
    this(keys, needed, floorMillis, takesOutcomes, 0);
  }

  /** Throws {@code MalformedException} if the settings are. */
  public static PolicyKeys of(Roster roster) {
    return new PolicyKeys(
        Stream.concat(
                roster.setting(KEY).stream().map(text -> Named.parse(text, false)),
                roster.setting(ON_CALL_KEY).stream().map(text -> Named.parse(text, true)))
            .toList(),
        (int) roster.wholeSetting(NEEDED, MAX_KEYS).orElse(NONE.needed),
        roster.wholeSetting(FLOOR, ByteReader.MAX_NUMBER).orElse(0),
        roster.setting(OUTCOMES).contains("on"),
        roster.wholeSetting(OUTCOMES_SINCE, ByteReader.MAX_NUMBER).orElse(0));
  }

  /**
   * The next version of the roster, with these keys. Throws {@link RefusedException} for one that
   * was taken away: a node that missed that would bring back what it had allowed.
   */
  public Roster applyTo(Roster roster) {
    var removed = new ArrayList<>(roster.setting(REMOVED_KEY));
    checkNoneWasTakenFrom(roster);
    Stream.concat(roster.setting(KEY).stream(), roster.setting(ON_CALL_KEY).stream())
        .map(line -> line.substring(line.indexOf('=') + 1))
        .filter(id -> keys.stream().noneMatch(named -> named.key.toString().equals(id)))
        .forEach(removed::add);
    return roster.set(
        Map.of(
            REMOVED_KEY,
            removed.subList(Math.max(0, removed.size() - MAX_KEYS), removed.size()),
            KEY,
            lines(false),
            ON_CALL_KEY,
            lines(true),
            NEEDED,
            List.of("" + needed),
            OUTCOMES,
            takesOutcomes ? List.of("on") : List.of(),
            OUTCOMES_SINCE,
            outcomesSinceMillis == 0 ? List.of() : List.of("" + outcomesSinceMillis),
            FLOOR,
            floorMillis == 0 ? List.of() : List.of("" + floorMillis)));
  }

  /**
   * Throws {@link RefusedException} if one of these keys was taken away by that roster or before.
   */
  void checkNoneWasTakenFrom(Roster roster) {
    List<String> removed = roster.setting(REMOVED_KEY);
    for (Named named : keys) {
      RefusedException.unless(
          !removed.contains(named.key.toString()),
          "the key of %s was taken away earlier, and what it signed could return; make a new one with `repmesh key new`"
              .formatted(named.name));
    }
  }

  /** The name of a key, or its id if it is none of these. */
  public String nameOf(Key key) {
    return find(key).map(Named::name).orElseGet(key::toString);
  }

  /** The names of those who signed the entry before any renewal. */
  List<String> firstSignersOf(SignedChange signed) {
    Renewal renewal = Renewal.of(signed.change());
    return renewal == null
        ? signed.signers().stream().map(this::nameOf).toList()
        : renewal.firstSigners();
  }

  public Optional<Named> find(Key key) {
    return keys.stream().filter(named -> named.key.equals(key)).findAny();
  }

  /** Why those signers cannot make that change, or null if they can. It checks no signature. */
  public @Nullable String objection(SignedChange signed) {
    PolicyChange change = signed.change();
    if (keys.isEmpty()) {
      return "the roster names no policy keys; add them with `repmesh roster policy`";
    }
    for (Key signer : signed.signers()) {
      if (find(signer).isEmpty()) {
        return "%s is not one of the roster's policy keys".formatted(signer);
      }
    }
    if (!signed.signers().contains(change.author())) {
      return "its author has not signed it";
    }
    if (change.timeMillis() < floorMillis) {
      return "it is dated before the roster's last change of policy keys";
    }
    if (change.kind().equals(PolicyChange.OUTCOME) && !takesOutcomes) {
      return "this mesh takes no outcomes from policy keys; opt in with `repmesh roster policy --outcomes`";
    }
    if (change.kind().equals(PolicyChange.OUTCOME) && change.placeMillis() < outcomesSinceMillis) {
      return "it was given before outcomes were last turned off";
    }
    if (change.onCall()) {
      return signed.approvals().size() == 1 ? null : "an on-call change has only one signature";
    }
    long count =
        signed.signers().stream()
            .flatMap(key -> find(key).stream())
            .filter(key -> !key.onCallOnly)
            .count();
    return count >= needed
        ? null
        : "it is short of signatures: it has %d and needs %d, not counting on-call keys"
            .formatted(count, needed);
  }

  /** Whether they may void a change that those before took. */
  public boolean mayVoidChangesOf(PolicyKeys before) {
    return !before.keys.isEmpty()
        && (floorMillis > before.floorMillis
            || needed > before.needed
            || outcomesSinceMillis > before.outcomesSinceMillis
            || (before.takesOutcomes && !takesOutcomes)
            || !keys.containsAll(before.keys));
  }

  /** Whether these keys could renew or repeat a change that they void. */
  boolean mayTakeAgain(PolicyChange change) {
    if (change.onCall()) {
      return find(change.author()).isPresent();
    }
    return !keys.isEmpty() && (takesOutcomes || !change.kind().equals(PolicyChange.OUTCOME));
  }

  private List<String> lines(boolean onCallOnly) {
    return keys.stream()
        .filter(named -> named.onCallOnly == onCallOnly)
        .map(named -> named.name + "=" + named.key)
        .toList();
  }
}
