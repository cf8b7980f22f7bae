package repmesh.node.config;

import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.ByteReader;
import repmesh.core.decision.state.State;
import repmesh.core.log.entry.Category;

/**
 * A BGP community, and the routes that carry it.
 *
 * @param when a state, a category, or {@code all}
 * @param numbers two of a standard community, or three of a large one (RFC 8092)
 */
public record Community(String when, List<Long> numbers) {
  private static final List<String> WORDS =
      Stream.of(
              Stream.of("all", "denied", "block", "local", "early", "limit", "watch"),
              Stream.of(Category.values()).map(Community::word))
          .flatMap(words -> words)
          .toList();

  /** Throws {@code MalformedException}. */
  public static Community parse(String text) {
    ByteReader.require(
        text.matches("[a-z0-9]+=[0-9]{1,10}(:[0-9]{1,10}){1,2}"),
        "a community is written like ddos=64512:102, or for a large one block=64512:1:2");
    String[] halves = text.split("=", 2);
    ByteReader.require(
        WORDS.contains(halves[0]), "before the = is one of " + String.join(", ", WORDS));
    var community =
        new Community(halves[0], Stream.of(halves[1].split(":", -1)).map(Long::valueOf).toList());
    long most = community.isLarge() ? 0xffff_ffffL : 0xffff;
    ByteReader.require(
        community.numbers.stream().allMatch(number -> number <= most),
        "each of its numbers is at most " + most);
    return community;
  }

  public boolean isLarge() {
    return numbers.size() == 3;
  }

  public boolean isFor(State state, @Nullable Category category) {
    return when.equals("all")
        || when.equalsIgnoreCase(state.name())
        || (category != null && when.equalsIgnoreCase(category.name()));
  }

  private static String word(Category category) {
    return category.name().toLowerCase(Locale.ROOT);
  }
}
