package repmesh.node.proof;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import repmesh.core.bytes.ByteReader;
import repmesh.core.explain.Statement;
import repmesh.core.legacy.LegacyNews;
import repmesh.core.legacy.LegacyPage;
import repmesh.core.log.Page;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.roster.Directory;
import repmesh.core.roster.Verifier;

/** How the pages in a proof are laid out and signed. */
public enum ProofFormat {
  /** Of earlier versions. */
  SEALED(1, LegacyNews.ROUNDING_MILLIS),

  SIGNED(2, 0);

  private final int number;
  private final long roundingMillis;

  ProofFormat(int number, long roundingMillis) {
    this.number = number;
    this.roundingMillis = roundingMillis;
  }

  static Optional<ProofFormat> numbered(int number) {
    return Arrays.stream(values()).filter(format -> format.number == number).findAny();
  }

  public int number() {
    return number;
  }

  /** How late a page may date a verdict. */
  long roundingMillis() {
    return roundingMillis;
  }

  /** What the page says of the prefix, or nothing if that reporter did not sign it. */
  Optional<List<Statement>> open(
      byte[] bytes, int reporter, Prefix prefix, Directory directory, Verifier verifier) {
    Page page =
        this == SEALED
            ? Page.of(ByteReader.decode(bytes, LegacyPage::read))
            : ByteReader.decode(bytes, Page::read);
    if (page.reporter() != reporter
        || !page.signed().isGenuine(directory, directory.roster().meshId(), verifier)) {
      return Optional.empty();
    }
    return Optional.of(
        Stream.concat(
                Statement.in(page, prefix).stream(),
                this == SEALED ? told(page, prefix) : Stream.empty())
            .toList());
  }

  /** An old page's news could tell a verdict that an earlier page had logged. */
  private static Stream<Statement> told(Page page, Prefix prefix) {
    return LegacyNews.in(page.legacy(), prefix).stream()
        .filter(it -> it.kind() != Kind.CONFIRM_ATTACK && it.confidence() > 0)
        .map(it ->
            new Statement(
                it.kind() == Kind.ATTACK,
                null,
                it.confidence(),
                page.stampMillis() - it.ageMillis()));
  }
}
