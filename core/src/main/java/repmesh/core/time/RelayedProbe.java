package repmesh.core.time;

import java.util.List;
import java.util.stream.Stream;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.roster.Reporter;
import repmesh.core.wire.Message;
import repmesh.core.wire.MessageType;

/**
 * Asks a seat for the time through neighbours.
 *
 * @param relays those that have passed it on so far. The answer comes back the same way
 */
public record RelayedProbe(int asker, int seat, long nonce, List<Integer> relays)
    implements Message {
  static final int MOST_RELAYS = 8;

  /** From the asker to the last relay. */
  List<Integer> path() {
    return Stream.concat(Stream.of(asker), relays.stream()).toList();
  }

  public RelayedProbe through(int relay) {
    return new RelayedProbe(
        asker, seat, nonce, Stream.concat(relays.stream(), Stream.of(relay)).toList());
  }

  public static RelayedProbe read(ByteReader in) {
    return new RelayedProbe(
        Reporter.readNumber(in),
        in.upTo(Reporter.FIRST_GUEST - 1),
        in.fixed64(),
        in.list(MOST_RELAYS, Reporter::readNumber));
  }

  @Override
  public MessageType type() {
    return MessageType.RELAYED_PROBE;
  }

  @Override
  public void write(ByteWriter out) {
    out.number(asker);
    out.number(seat);
    out.fixed64(nonce);
    out.list(relays, (relay, to) -> to.number(relay));
  }
}
