package repmesh.core.policy;

import java.util.List;
import java.util.stream.IntStream;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.bytes.Hash;
import repmesh.core.wire.Message;
import repmesh.core.wire.MessageType;

/** A node announces its policy's digest, and a peer that has not had that one asks for the rest. */
sealed interface PolicyMessage extends Message {
  record PolicyDigest(Hash digest) implements PolicyMessage {
    static PolicyDigest read(ByteReader in) {
      return new PolicyDigest(Hash.read(in));
    }

    @Override
    public MessageType type() {
      return MessageType.POLICY_DIGEST;
    }

    @Override
    public void write(ByteWriter out) {
      digest.write(out);
    }
  }

  /** The digest of each shard that its sender has. */
  record AskPolicy(List<Hash> shards) implements PolicyMessage {
    static AskPolicy read(ByteReader in) {
      return new AskPolicy(
          IntStream.range(0, PolicySet.SHARDS).mapToObj(_ -> Hash.read(in)).toList());
    }

    Hash digest() {
      return Hash.of(ByteWriter.encode(this::write));
    }

    @Override
    public MessageType type() {
      return MessageType.ASK_POLICY;
    }

    @Override
    public void write(ByteWriter out) {
      shards.forEach(shard -> shard.write(out));
    }
  }

  /** Of some shards that differ, all that the asker may lack. */
  record PolicyChanges(List<SignedChange> changes) implements PolicyMessage {
    static final int MAX_CHANGES = 1_024;

    static PolicyChanges read(ByteReader in) {
      return new PolicyChanges(in.list(MAX_CHANGES, SignedChange::read));
    }

    @Override
    public MessageType type() {
      return MessageType.POLICY_CHANGES;
    }

    @Override
    public void write(ByteWriter out) {
      out.list(changes, SignedChange::write);
    }
  }
}
