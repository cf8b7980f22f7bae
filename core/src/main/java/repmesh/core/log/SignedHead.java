package repmesh.core.log;

import java.util.function.Supplier;
import java.util.stream.Stream;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.bytes.Hash;
import repmesh.core.host.Signatures;
import repmesh.core.legacy.LegacyHeader;
import repmesh.core.legacy.LegacySeal;
import repmesh.core.roster.Directory;
import repmesh.core.roster.Reporter;
import repmesh.core.roster.Signer;
import repmesh.core.roster.Verifier;

/**
 * The signed part of a heartbeat. It covers the sections only by their hash, so that a page can
 * keep its signature without them.
 */
public record SignedHead(
    int reporter, long stampMillis, Head head, Hash sectionsHash, byte[] signature) {
  /** The head of an old page. Its seal covers the whole header, so that goes with the signature. */
  public static SignedHead of(LegacySeal seal) {
    LegacyHeader old = seal.header();
    return new SignedHead(
        old.reporter(),
        old.stampMillis(),
        new Head(old.number(), old.hash()),
        PageHeader.LEGACY,
        ByteWriter.encode(seal::write));
  }

  public static SignedHead sign(
      Signatures signatures, int reporter, long stampMillis, Head head, Hash sectionsHash) {
    var unsigned = new SignedHead(reporter, stampMillis, head, sectionsHash, new byte[0]);
    byte[] signature = signatures.sign(Signatures.Use.HEARTBEAT, unsigned::writeSubject);
    return new SignedHead(reporter, stampMillis, head, sectionsHash, signature);
  }

  /** False too if the directory does not know the reporter. */
  public boolean isGenuine(Directory directory, Signatures signatures) {
    return isGenuine(directory, signatures.mesh(), signatures.verifier());
  }

  /** The same, for a reader that has no key of its own. */
  public boolean isGenuine(Directory directory, Hash mesh, Verifier verifier) {
    Reporter author = directory.find(reporter);
    if (isLegacy()) {
      return author != null && legacy().isSignedBy(author.key(), mesh, verifier);
    }
    return author != null && verifier.verify(author.key(), message(mesh), signature);
  }

  /** Runs work that will probably check these heads. See {@link Verifier#expecting}. */
  public static void checkingAhead(
      Supplier<Stream<SignedHead>> heads,
      Directory directory,
      Signatures signatures,
      Runnable work) {
    signatures
        .verifier()
        .expecting(
            () ->
                heads
                    .get()
                    .filter(head -> directory.find(head.reporter) != null)
                    .map(head ->
                        new Verifier.Check(
                            directory.get(head.reporter).key(),
                            head.message(signatures.mesh()),
                            head.signature))
                    .toList(),
            work);
  }

  private byte[] message(Hash mesh) {
    return Signatures.message(mesh, Signatures.Use.HEARTBEAT, this::writeSubject);
  }

  public boolean isLegacy() {
    return signature.length > Signer.SIGNATURE_BYTES && sectionsHash.equals(PageHeader.LEGACY);
  }

  LegacySeal legacy() {
    return LegacySeal.read(new ByteReader(signature));
  }

  public static SignedHead read(ByteReader in) {
    int reporter = Reporter.readNumber(in);
    long stampMillis = in.number();
    Head head = Head.read(in);
    Hash sectionsHash = Hash.read(in);
    return sectionsHash.equals(PageHeader.LEGACY)
        ? of(LegacySeal.read(in))
        : new SignedHead(reporter, stampMillis, head, sectionsHash, in.raw(Signer.SIGNATURE_BYTES));
  }

  public void write(ByteWriter out) {
    writeSubject(out);
    out.raw(signature);
  }

  private void writeSubject(ByteWriter out) {
    out.number(reporter);
    out.number(stampMillis);
    head.write(out);
    sectionsHash.write(out);
  }
}
