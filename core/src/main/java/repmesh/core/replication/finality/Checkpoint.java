package repmesh.core.replication.finality;

import java.util.ArrayList;
import java.util.List;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.bytes.Hash;
import repmesh.core.host.Signatures;
import repmesh.core.log.Head;
import repmesh.core.roster.Directory;
import repmesh.core.roster.Reporter;
import repmesh.core.roster.Signer;
import repmesh.core.wire.Message;
import repmesh.core.wire.MessageType;

/**
 * The heads that the maker of a turn puts to the seats.
 *
 * @param listing each log's number and head, encoded, so that a repeat costs only its hash
 */
public record Checkpoint(long turn, byte[] listing, byte[] signature) implements Message {
  private static final int MAX_ROW_BYTES = 42;

  /** One log's head. */
  public record Row(int log, Head head) {}

  /** The rows must be in the order of their logs. */
  public static Checkpoint sign(Signatures signatures, long turn, List<Row> rows) {
    var out = new ByteWriter();
    for (Row row : rows) {
      out.number(row.log);
      row.head.write(out);
    }
    Hash hash = new Checkpoint(turn, out.toBytes(), new byte[0]).hash();
    return new Checkpoint(
        turn, out.toBytes(), signatures.sign(Signatures.Use.CHECKPOINT, hash::write));
  }

  /** Leaves room for a maker that knows more logs than this node. */
  static int maxRows(Directory directory) {
    return 2 * directory.reporters().size() + 64;
  }

  boolean fits(Directory directory) {
    return listing.length <= maxRows(directory) * MAX_ROW_BYTES;
  }

  public Hash hash() {
    var out = new ByteWriter();
    out.number(turn);
    out.raw(listing);
    return Hash.of(out.toBytes());
  }

  List<Row> rows() {
    var rows = new ArrayList<Row>();
    var in = new ByteReader(listing);
    while (in.remaining() > 0) {
      var row = new Row(Reporter.readNumber(in), Head.read(in));
      ByteReader.require(
          rows.isEmpty() || rows.getLast().log < row.log, "logs are listed in order");
      rows.add(row);
    }
    return rows;
  }

  static Checkpoint read(ByteReader in) {
    return new Checkpoint(in.number(), in.bytes(), in.raw(Signer.SIGNATURE_BYTES));
  }

  @Override
  public MessageType type() {
    return MessageType.CHECKPOINT;
  }

  @Override
  public void write(ByteWriter out) {
    out.number(turn);
    out.bytes(listing);
    out.raw(signature);
  }
}
