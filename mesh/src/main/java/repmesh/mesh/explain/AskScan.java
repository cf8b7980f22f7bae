package repmesh.mesh.explain;

import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.roster.Reporter;
import repmesh.mesh.log.PageHeader;
import repmesh.mesh.wire.Message;
import repmesh.mesh.wire.MessageType;

/**
 * Asks a holder to scan one slice of a log.
 *
 * @param fromPage where the last slice stopped, or 0 to begin at the time sought
 */
record AskScan(long id, int log, Criteria criteria, long fromPage) implements Message {
  static AskScan read(ByteReader in) {
    var ask = new AskScan(in.fixed64(), Reporter.readNumber(in), Criteria.read(in), in.number());
    ByteReader.require(ask.fromPage < PageHeader.LIMIT, "a page's number is below 2^48");
    return ask;
  }

  @Override
  public MessageType type() {
    return MessageType.ASK_SCAN;
  }

  @Override
  public void write(ByteWriter out) {
    out.fixed64(id);
    out.number(log);
    criteria.write(out);
    out.number(fromPage);
  }
}
