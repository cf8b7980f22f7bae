package repmesh.node.proof;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import repmesh.core.bytes.ByteReader;
import repmesh.core.log.Prefix;
import repmesh.core.roster.Directory;
import repmesh.core.roster.Verifier;
import repmesh.mesh.explain.Statement;
import repmesh.mesh.log.Page;

/** How the pages in a proof are laid out and signed. */
public enum ProofFormat {
  /** The second core's. */
  SEALED(1, repmesh.core.inquiry.Statement.ROUNDING_MILLIS),
  /** The third core's. */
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

  public static Statement statementOf(repmesh.core.inquiry.Statement sealed) {
    return new Statement(
        sealed.attack(), sealed.category(), sealed.confidence(), sealed.stampMillis());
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
    return switch (this) {
      case SEALED ->
          Optional.of(ByteReader.decode(bytes, repmesh.core.log.Page::read))
              .filter(page -> page.header().reporter() == reporter)
              .filter(page -> page.sealed().isGenuine(directory, verifier))
              .map(page -> repmesh.core.inquiry.Statement.in(page, prefix))
              .map(said -> said.stream().map(ProofFormat::statementOf).toList());
      case SIGNED ->
          Optional.of(ByteReader.decode(bytes, Page::read))
              .filter(page -> page.reporter() == reporter)
              .filter(
                  page -> page.signed().isGenuine(directory, directory.roster().meshId(), verifier))
              .map(page -> Statement.in(page, prefix));
    };
  }
}
