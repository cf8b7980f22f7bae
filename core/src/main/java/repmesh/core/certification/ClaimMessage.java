package repmesh.core.certification;

import java.util.List;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.host.Signatures;
import repmesh.core.log.Heartbeat;
import repmesh.core.log.SectionsRun;
import repmesh.core.roster.Key;
import repmesh.core.roster.Reporter;
import repmesh.core.roster.Signer;
import repmesh.core.wire.Message;
import repmesh.core.wire.MessageType;

/** What nodes send each other about claims. Votes go in heartbeats. */
public sealed interface ClaimMessage extends Message {
  /** A new claim, on its way from its maker to every node. */
  record SignedClaim(Claim claim, byte[] signature) implements ClaimMessage {
    public static SignedClaim sign(Claim claim, Signatures signatures) {
      return new SignedClaim(claim, signatures.sign(Signatures.Use.CLAIM, claim.id()::write));
    }

    boolean isSignedBy(Key maker, Signatures signatures) {
      return signatures.verify(maker, Signatures.Use.CLAIM, claim.id()::write, signature);
    }

    public static SignedClaim read(ByteReader in) {
      return new SignedClaim(Claim.read(in), in.raw(Signer.SIGNATURE_BYTES));
    }

    @Override
    public MessageType type() {
      return MessageType.CLAIM;
    }

    @Override
    public void write(ByteWriter out) {
      claim.write(out);
      out.raw(signature);
    }
  }

  /** Asks a seat that endorses a claim for it as its maker sent it. */
  record AskSignedClaim(ClaimId id) implements ClaimMessage {
    public static AskSignedClaim read(ByteReader in) {
      return new AskSignedClaim(ClaimId.read(in));
    }

    @Override
    public MessageType type() {
      return MessageType.ASK_SIGNED_CLAIM;
    }

    @Override
    public void write(ByteWriter out) {
      id.write(out);
    }
  }

  /**
   * Asks for a claim, and for the certified ones before it whose turns are after that time.
   *
   * @param batchBytes the answer ends with the claim that passes this
   */
  record AskClaims(ClaimId newest, long afterMillis, int batchBytes) implements ClaimMessage {
    public AskClaims(ClaimId newest, long afterMillis) {
      this(newest, afterMillis, Integer.MAX_VALUE);
    }

    public static AskClaims read(ByteReader in) {
      return new AskClaims(
          ClaimId.read(in), in.number(), in.remaining() > 0 ? in.integer() : Integer.MAX_VALUE);
    }

    @Override
    public MessageType type() {
      return MessageType.ASK_CLAIMS;
    }

    @Override
    public void write(ByteWriter out) {
      newest.write(out);
      out.number(afterMillis);
      if (batchBytes < Integer.MAX_VALUE) {
        out.number(batchBytes);
      }
    }
  }

  /** Newest first. They need no signatures, since the asker takes only hashes that it knows. */
  record Claims(List<Claim> claims) implements ClaimMessage {
    static final int MAX_CLAIMS = 4_096;

    public static Claims read(ByteReader in) {
      return new Claims(in.list(MAX_CLAIMS, Claim::read));
    }

    @Override
    public MessageType type() {
      return MessageType.CLAIMS;
    }

    @Override
    public void write(ByteWriter out) {
      out.list(claims, Claim::write);
    }
  }

  /**
   * Asks a seat for the certificates of what it names, but for those claims that the asker names.
   *
   * @param afterMillis the earlier claims whose turns are after this time are wanted too
   */
  record AskCertificates(List<ClaimRef> held, long afterMillis) implements ClaimMessage {
    public AskCertificates(List<ClaimRef> held) {
      this(held, Long.MAX_VALUE);
    }

    public static AskCertificates read(ByteReader in) {
      return new AskCertificates(
          in.list(Vote.MAX_REFS, ClaimRef::read),
          in.remaining() > 0 ? in.number() : Long.MAX_VALUE);
    }

    @Override
    public MessageType type() {
      return MessageType.ASK_CERTIFICATES;
    }

    @Override
    public void write(ByteWriter out) {
      out.list(held, ClaimRef::write);
      if (afterMillis < Long.MAX_VALUE) {
        out.number(afterMillis);
      }
    }
  }

  /** A claim, and the heartbeats that vouch for findings of it. Anyone can count them. */
  record Certificate(Claim claim, List<Heartbeat> heartbeats) implements ClaimMessage {
    public static Certificate read(ByteReader in) {
      var run = new SectionsRun();
      return new Certificate(
          Claim.read(in), in.list(Reporter.FIRST_GUEST, each -> Heartbeat.read(each, run)));
    }

    @Override
    public MessageType type() {
      return MessageType.CERTIFICATE;
    }

    @Override
    public void write(ByteWriter out) {
      claim.write(out);
      var run = new SectionsRun();
      out.list(heartbeats, (heartbeat, to) -> heartbeat.write(to, run));
    }
  }

  /** A certificate as it is sent, with any earlier claims that were asked for, newest first. */
  record CertificateAnswer(Certificate certificate, List<Claim> earlier) implements ClaimMessage {
    public static CertificateAnswer read(ByteReader in) {
      return new CertificateAnswer(
          Certificate.read(in), in.remaining() > 0 ? Claims.read(in).claims() : List.of());
    }

    @Override
    public MessageType type() {
      return MessageType.CERTIFICATE;
    }

    @Override
    public void write(ByteWriter out) {
      certificate.write(out);
      if (!earlier.isEmpty()) {
        new Claims(earlier).write(out);
      }
    }
  }
}
