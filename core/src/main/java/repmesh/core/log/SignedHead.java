package repmesh.core.log;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.bytes.Hash;
import repmesh.core.host.Signatures;
import repmesh.core.legacy.LegacyHeader;
import repmesh.core.legacy.LegacySeal;
import repmesh.core.roster.Directory;
import repmesh.core.roster.Reporter;
import repmesh.core.roster.RunKey;
import repmesh.core.roster.RunSigner;
import repmesh.core.roster.Signer;
import repmesh.core.roster.Verifier;

/**
 * The signed part of a heartbeat. It covers the sections only by their hash, so that a page can
 * keep its signature without them.
 *
 * @param runKey null if the reporter's own key has signed, as it did before version 10
 */
public record SignedHead(
    int reporter,
    long stampMillis,
    Head head,
    Hash sectionsHash,
    @Nullable RunKey runKey,
    byte[] signature) {
  public SignedHead(
      int reporter, long stampMillis, Head head, Hash sectionsHash, byte[] signature) {
    this(reporter, stampMillis, head, sectionsHash, null, signature);
  }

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
    return sign(
        signatures, reporter, stampMillis, head, sectionsHash, ByteWriter.encode(head::write));
  }

  /** A run key's signature carries the front of {@code body}. It is genuine whatever it carries. */
  static SignedHead sign(
      Signatures signatures,
      int reporter,
      long stampMillis,
      Head head,
      Hash sectionsHash,
      byte[] body) {
    byte[] message =
        new SignedHead(reporter, stampMillis, head, sectionsHash, new byte[0])
            .message(signatures.mesh());
    Signatures.Run run = signatures.run();
    return run == null
        ? new SignedHead(
            reporter, stampMillis, head, sectionsHash, signatures.signer().sign(message))
        : new SignedHead(
            reporter,
            stampMillis,
            head,
            sectionsHash,
            run.key(),
            run.signer().sign(Arrays.copyOf(body, RunSigner.CARRIED_BYTES), message));
  }

  /** False too if the directory does not know the reporter. */
  public boolean isGenuine(Directory directory, Signatures signatures) {
    return isGenuine(directory, signatures.mesh(), signatures.verifier());
  }

  /** The same, for a reader that has no key of its own. */
  public boolean isGenuine(Directory directory, Hash mesh, Verifier verifier) {
    Reporter author = directory.find(reporter);
    if (author == null) {
      return false;
    }
    if (runKey != null) {
      Verifier.Opened opened = verifier.open(author.key(), mesh, runKey, signature);
      return opened != null && opened.signs(message(mesh));
    }
    return isLegacy()
        ? legacy().isSignedBy(author.key(), mesh, verifier)
        : verifier.verify(author.key(), message(mesh), signature);
  }

  /** What is signed. */
  public byte[] message(Hash mesh) {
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
        : readSignature(in, reporter, stampMillis, head, sectionsHash);
  }

  static SignedHead readSignature(
      ByteReader in, int reporter, long stampMillis, Head head, Hash sectionsHash) {
    RunKey key = RunKey.readIfNext(in);
    byte[] signature = in.raw(key == null ? Signer.SIGNATURE_BYTES : RunSigner.BYTES);
    return new SignedHead(reporter, stampMillis, head, sectionsHash, key, signature);
  }

  public void write(ByteWriter out) {
    writeSubject(out);
    writeSignature(out);
  }

  void writeSignature(ByteWriter out) {
    if (runKey != null) {
      runKey.write(out);
    }
    out.raw(signature);
  }

  /** What the signature takes when written, with any run key. */
  public int signatureBytes() {
    return signature.length + (runKey == null ? 0 : RunKey.BYTES);
  }

  private void writeSubject(ByteWriter out) {
    out.number(reporter);
    out.number(stampMillis);
    head.write(out);
    sectionsHash.write(out);
  }
}
