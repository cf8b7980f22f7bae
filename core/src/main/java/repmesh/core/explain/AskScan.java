package repmesh.core.explain;

import java.util.List;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.log.PageHeader;
import repmesh.core.roster.Reporter;
import repmesh.core.wire.Message;
import repmesh.core.wire.MessageType;

/**
 * Asks a holder to scan one slice of a log.
 *
 * @param fromPage where the last slice stopped, or 0 to begin at the time sought
 * @param lastPage the asker knows the log to reach this page, though the holder may not
 */
record AskScan(long id, int log, Criteria criteria, long fromPage, Wanted wanted, long lastPage)
    implements Message {
  /** Which page of the criteria's time. The ordinal is sent, so new ones go last. */
  enum Wanted {
    GREATEST_STATEMENT,
    NEXT_WITH_PREFIX,
    NEXT
  }

  static AskScan read(ByteReader in) {
    var ask =
        new AskScan(
            in.fixed64(),
            Reporter.readNumber(in),
            Criteria.read(in),
            in.number(),
            in.oneOf(List.of(Wanted.values())),
            in.number());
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
    out.u8(wanted.ordinal());
    out.number(lastPage);
  }
}
