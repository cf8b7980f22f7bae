package repmesh.sensor.follow;

import java.math.BigInteger;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import repmesh.sensor.follow.RotatedFiles.Neighbour;

/** What names and times say of the files around a log. It reads none of them. */
record RotatedNames(Path home, String liveName) {
  /** A larger number in a name is a date, which rises with time. A count mostly falls. */
  private static final int MOST_COUNT_DIGITS = 3;

  String stem() {
    int dot = liveName.lastIndexOf('.');
    return dot > 0 ? liveName.substring(0, dot) : liveName;
  }

  boolean isOfSeries(Neighbour file, Neighbour known) {
    return isNumbered(file) || shape(file).equals(shape(known));
  }

  boolean isOwn(Neighbour file, Neighbour known) {
    return isOfSeries(file, known) || isNamedAfterTheLog(file);
  }

  /**
   * With a date before its extension, or anything after. Any other name may be that of another log.
   */
  private boolean isNamedAfterTheLog(Neighbour file) {
    return isDated(file)
        || (!stem().equals(liveName) && file.name().matches(Pattern.quote(liveName) + "[-._].+"));
  }

  boolean isDated(Neighbour file) {
    String extension = liveName.substring(stem().length());
    return file.name()
        .matches(Pattern.quote(stem()) + "[-._]([0-9][-._:T]?){6,}" + Pattern.quote(extension));
  }

  /**
   * Dated folders go by their dates, since the names in them may begin anew each day. Files are
   * moved away from the log as they age, so there the time is enough.
   */
  boolean isNamedLater(Neighbour file, Neighbour than) {
    String folder = file.folder().toString();
    String other = than.folder().toString();
    if (!folder.equals(other)
        && folder.replaceAll("[0-9]", "0").equals(other.replaceAll("[0-9]", "0"))) {
      return folder.compareTo(other) > 0;
    }
    boolean isNearer = file.folder().equals(home) && !than.folder().equals(home);
    return rank(file).compareTo(rank(than)) > 0
        || (isNearer && file.modified().compareTo(than.modified()) > 0);
  }

  @Nullable Neighbour afterInItsFolder(Neighbour known, List<Neighbour> series) {
    Optional<Neighbour> higher =
        series.stream()
            .filter(other -> number(other).compareTo(number(known)) > 0)
            .min(Comparator.comparing(this::number));
    return higher
        .filter(other -> hasRisen(known, other))
        .or(() ->
            series.stream()
                .filter(other -> rank(other).compareTo(rank(known)) > 0)
                .filter(other -> other.modified().compareTo(known.modified()) >= 0)
                .min(Comparator.comparing(this::rank)))
        .orElse(null);
  }

  /**
   * Whether the higher number is the later file. A late line can make an older file look so, but it
   * does not change which was made first, or that older files are compressed first.
   */
  private static boolean hasRisen(Neighbour lower, Neighbour higher) {
    int written = higher.modified().compareTo(lower.modified());
    int made =
        lower.isCompressed() == higher.isCompressed()
            ? higher.created().compareTo(lower.created())
            : Boolean.compare(lower.isCompressed(), higher.isCompressed());
    return written >= 0 && made >= 0 && (written > 0 || made > 0);
  }

  private BigInteger number(Neighbour file) {
    return new BigInteger("0" + digits(file));
  }

  private String digits(Neighbour file) {
    return file.name().substring(sharedChars(file)).replaceAll("[^0-9]", "");
  }

  /** The log can itself be one of a series of dated files. The later ones get runs of their own. */
  boolean liesBeyondTheLog(Neighbour other, Neighbour known) {
    String live = Compression.withoutEnding(liveName);
    Comparator<String> order =
        Comparator.comparingInt(String::length).thenComparing(Comparator.naturalOrder());
    return live.replaceAll("[0-9]+", "/").equals(known.name().replaceAll("[0-9]+", "/"))
        && (order.compare(known.name(), other.name()) < 0)
            != (order.compare(other.name(), live) < 0);
  }

  boolean isNumbered(Neighbour file) {
    return file.name().startsWith(liveName)
        && file.name().substring(liveName.length()).matches("[.-][0-9][-0-9._T]*");
  }

  String shape(Neighbour file) {
    int shared = sharedChars(file);
    return file.name().substring(0, shared)
        + file.name().substring(shared).replaceAll("[0-9]+", "/");
  }

  /** Among names of one shape, the later file's sorts last. */
  String rank(Neighbour file) {
    String digits = digits(file);
    return digits.isEmpty() || digits.length() > MOST_COUNT_DIGITS
        ? digits
        : Integer.toString(9_999 - Integer.parseInt(digits));
  }

  private int sharedChars(Neighbour file) {
    int shared = 0;
    while (shared < Math.min(liveName.length(), file.name().length())
        && liveName.charAt(shared) == file.name().charAt(shared)) {
      shared++;
    }
    return shared;
  }
}
