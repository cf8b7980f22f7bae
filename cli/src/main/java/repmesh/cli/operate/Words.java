package repmesh.cli.operate;

import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;
import repmesh.core.log.entry.Category;

/** The words that an option takes, spelled as in the API: for help, for Tab and for checking. */
abstract class Words implements Iterable<String>, ITypeConverter<String> {
  /** What a verdict says. */
  static final class Stances extends Words {
    Stances() {
      super(List.of("attack", "clear"));
    }
  }

  /** What a confirmation says. */
  static final class Outcomes extends Words {
    Outcomes() {
      super(List.of("attack", "benign"));
    }
  }

  /** The kinds of attack. */
  static final class Categories extends Words {
    Categories() {
      super(
          Arrays.stream(Category.values())
              .map(category -> category.name().toLowerCase(Locale.ROOT))
              .toList());
    }
  }

  private final List<String> words;

  private Words(List<String> words) {
    this.words = words;
  }

  @Override
  public Iterator<String> iterator() {
    return words.iterator();
  }

  @Override
  public String convert(String word) {
    if (!words.contains(word)) {
      throw new TypeConversionException(
          "'%s' is not one of %s".formatted(word, String.join(", ", words)));
    }
    return word;
  }
}
