package repmesh.core.membership;

import java.util.List;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.bytes.Hash;
import repmesh.core.roster.Invitation;
import repmesh.core.roster.Reporter;
import repmesh.core.roster.SignedRoster;
import repmesh.core.wire.Message;
import repmesh.core.wire.MessageType;

/** A node announces a digest, and a peer that may lack something asks for it. */
sealed interface MembershipMessage extends Message {
  record Digest(long version, Term term, Hash ids) implements MembershipMessage {
    boolean mayAddTo(Digest own) {
      return version > own.version || term.isAfter(own.term) || !ids.equals(own.ids);
    }

    static Digest read(ByteReader in) {
      return new Digest(in.number(), Term.read(in), Hash.read(in));
    }

    @Override
    public MessageType type() {
      return MessageType.MEMBERSHIP_DIGEST;
    }

    @Override
    public void write(ByteWriter out) {
      out.number(version);
      term.write(out);
      ids.write(out);
    }
  }

  /** Says all that its sender has. */
  record Ask(long version, Term term, List<Integer> ids) implements MembershipMessage {
    private static final int ID_LIMIT = 2 * Reporter.LIMIT;

    static Ask read(ByteReader in) {
      return new Ask(in.number(), Term.read(in), in.list(ID_LIMIT, id -> id.upTo(ID_LIMIT)));
    }

    Digest digest() {
      return new Digest(version, term, Hash.of(ByteWriter.encode(this::writeIds)));
    }

    @Override
    public MessageType type() {
      return MessageType.ASK_MEMBERSHIP;
    }

    @Override
    public void write(ByteWriter out) {
      out.number(version);
      term.write(out);
      writeIds(out);
    }

    private void writeIds(ByteWriter out) {
      out.list(ids, (id, to) -> to.number(id));
    }
  }

  record Update(
      @Nullable SignedRoster roster, @Nullable TermProof proof, List<MemberRecord> records)
      implements MembershipMessage {
    static final int MAX_RECORDS = 512;

    static Update read(ByteReader in) {
      return new Update(
          in.optional(SignedRoster::read),
          in.optional(TermProof::read),
          in.list(MAX_RECORDS, MemberRecord::read));
    }

    boolean isEmpty() {
      return roster == null && proof == null && records.isEmpty();
    }

    @Override
    public MessageType type() {
      return MessageType.MEMBERSHIP_UPDATE;
    }

    @Override
    public void write(ByteWriter out) {
      out.optional(roster, SignedRoster::write);
      out.optional(proof, TermProof::write);
      out.list(records, MemberRecord::write);
    }
  }

  /** Which keys have these places for guests? */
  record AskPlaces(List<Integer> places) implements MembershipMessage {
    static final int MOST = 512;

    static AskPlaces read(ByteReader in) {
      return new AskPlaces(in.list(MOST, Reporter::readNumber));
    }

    @Override
    public MessageType type() {
      return MessageType.ASK_PLACES;
    }

    @Override
    public void write(ByteWriter out) {
      out.list(places, (place, to) -> to.number(place));
    }
  }

  record Places(List<Invitation> settled, List<Invitation> unsettled) implements MembershipMessage {
    static Places read(ByteReader in) {
      return new Places(
          in.list(AskPlaces.MOST, Invitation::read), in.list(AskPlaces.MOST, Invitation::read));
    }

    @Override
    public MessageType type() {
      return MessageType.PLACES;
    }

    @Override
    public void write(ByteWriter out) {
      out.list(settled, Invitation::write);
      out.list(unsettled, Invitation::write);
    }
  }
}
