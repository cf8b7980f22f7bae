package repmesh.node.fuzz;

import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import repmesh.core.wire.MessageType;

/**
 * The shape of an attack: one choice for each trait. As text, such as {@code count=100 from=guest}.
 */
record Recipe(Map<Trait, String> choices) {
  static final List<String> MESSAGES =
      Stream.of(MessageType.values()).map(MessageType::name).toList();

  /** What the search can change. The first choice is the default. */
  enum Trait {
    MESSAGE(MESSAGES),
    /** A second kind of message, sent after each of the first. */
    THEN(Stream.concat(Stream.of("none"), MESSAGES.stream()).toList()),
    FROM("seat guest"),
    FRAMES("1 4 16 64 1000"),
    /** Whether each frame is new, or the first again; or only the second kind is sent again. */
    FRESH("yes no then"),
    /** The length of a message's lists, other than of pages and papers. */
    COUNT("1 100 3000 20000 65000"),
    PAGES("1 4 16 2000"),
    /** How many invitations, and how many proofs of forks. */
    PAPERS("0 8 8000"),
    ITEMS("1 100 2000 10000"),
    ENTRIES("attacks clears confirmed benign"),
    PREFIXES("scattered one few consecutive long same-hash "),
    /** Of findings, and of the claims that are named. */
    AGES("none rising falling random"),
    CONFIDENCES("same rising falling random"),
    PADDING("none entries requests sections"),
    STAMPS("now backdated"),
    /** Whether a heartbeat names and endorses as many claims as it can. */
    VOTES("no yes"),
    REPORTERS("own known rising same-hash"),
    KEYS("random same-hash"),
    /** Seeds the numbers and flags that no other trait decides. */
    SEED("0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15");

    @SuppressWarnings("ImmutableEnumChecker")
    private final List<String> choices;

    Trait(String choices) {
      this(List.of(choices.split(" ", -1)));
    }

    Trait(List<String> choices) {
      this.choices = choices;
    }
  }

  static Recipe parse(String text) {
    var choices = new EnumMap<Trait, String>(Trait.class);
    for (String word : text.strip().split("\\s+", -1)) {
      String[] parts = word.split("=", 2);
      choices.put(Trait.valueOf(parts[0].toUpperCase(Locale.ROOT)), parts[1]);
    }
    return new Recipe(choices);
  }

  String get(Trait trait) {
    return choices.getOrDefault(trait, trait.choices.getFirst());
  }

  boolean is(Trait trait, String choice) {
    return get(trait).equals(choice);
  }

  int number(Trait trait) {
    return Integer.parseInt(get(trait));
  }

  /** The same first message, with so many other traits drawn anew. */
  Recipe changed(int traits, SplittableRandom random) {
    var next = new EnumMap<>(choices);
    for (int i = 0; i < traits; i++) {
      Trait trait = Trait.values()[random.nextInt(1, Trait.values().length)];
      next.put(trait, trait.choices.get(random.nextInt(trait.choices.size())));
    }
    return new Recipe(next);
  }

  Recipe without(Trait trait) {
    var rest = new EnumMap<>(choices);
    rest.remove(trait);
    return new Recipe(rest);
  }

  @Override
  public String toString() {
    return choices.keySet().stream()
        .filter(trait -> trait == Trait.MESSAGE || !is(trait, trait.choices.getFirst()))
        .map(trait -> trait.name().toLowerCase(Locale.ROOT) + "=" + get(trait))
        .collect(Collectors.joining(" "));
  }
}
