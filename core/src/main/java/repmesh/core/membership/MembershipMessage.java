package repmesh.core.membership;

import java.util.List;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.bytes.Hash;
import repmesh.core.roster.Reporter;
import repmesh.core.roster.SignedRoster;
import repmesh.core.wire.Message;
import repmesh.core.wire.MessageType;

/** A node announces a digest, and a peer that may lack something asks for it. */
sealed interface MembershipMessage extends Message {
  record Digest(long version, Stage proof, Stage seal, Hash ids) implements MembershipMessage {
    boolean mayAddTo(Digest own) {
      return version > own.version
          || proof.isAfter(own.proof)
          || (seal.isAfter(own.seal) && seal.term().isAfter(own.proof.term()))
          || !ids.equals(own.ids);
    }

    static Digest read(ByteReader in) {
      return new Digest(in.number(), Stage.read(in), Stage.read(in), Hash.read(in));
    }

    @Override
    public MessageType type() {
      return MessageType.MEMBERSHIP_DIGEST;
    }

    @Override
    public void write(ByteWriter out) {
      out.number(version);
      proof.write(out);
      seal.write(out);
      ids.write(out);
    }
  }

  /** Says all that its sender has. */
  record Ask(long version, Stage proof, Stage seal, List<Integer> ids)
      implements MembershipMessage {
    private static final int ID_LIMIT = 2 * Reporter.LIMIT;

    static Ask read(ByteReader in) {
      return new Ask(
          in.number(), Stage.read(in), Stage.read(in), in.list(ID_LIMIT, id -> id.upTo(ID_LIMIT)));
    }

    Digest digest() {
      return new Digest(version, proof, seal, Hash.of(ByteWriter.encode(this::writeIds)));
    }

    @Override
    public MessageType type() {
      return MessageType.ASK_MEMBERSHIP;
    }

    @Override
    public void write(ByteWriter out) {
      out.number(version);
      proof.write(out);
      seal.write(out);
      writeIds(out);
    }

    private void writeIds(ByteWriter out) {
      out.list(ids, (id, to) -> to.number(id));
    }
  }

  record Update(
      @Nullable SignedRoster roster,
      @Nullable TermProof proof,
      List<MemberRecord> records,
      @Nullable Seal seal,
      @Nullable SignedClosing closing)
      implements MembershipMessage {
    static final int MAX_RECORDS = 512;

    Update(@Nullable SignedRoster roster, @Nullable TermProof proof, List<MemberRecord> records) {
      this(roster, proof, records, null, null);
    }

    static Update read(ByteReader in) {
      return new Update(
          in.optional(SignedRoster::read),
          in.optional(it -> TermProof.read(it).with(it.optional(Closing::read))),
          in.list(MAX_RECORDS, MemberRecord::read),
          in.optional(Seal::read),
          in.optional(SignedClosing::read));
    }

    boolean isEmpty() {
      return roster == null && proof == null && seal == null && records.isEmpty();
    }

    @Override
    public MessageType type() {
      return MessageType.MEMBERSHIP_UPDATE;
    }

    @Override
    public void write(ByteWriter out) {
      out.optional(roster, SignedRoster::write);
      out.optional(
          proof,
          (it, to) -> {
            it.write(to);
            to.optional(it.closing(), Closing::write);
          });
      out.list(records, MemberRecord::write);
      out.optional(seal, Seal::write);
      out.optional(closing, SignedClosing::write);
    }
  }
}
