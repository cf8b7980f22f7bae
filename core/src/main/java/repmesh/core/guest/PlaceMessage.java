package repmesh.core.guest;

import java.util.List;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.roster.Invitation;
import repmesh.core.roster.Reporter;
import repmesh.core.wire.Message;
import repmesh.core.wire.MessageType;

/** The question about guests' places, and its answer. */
public sealed interface PlaceMessage extends Message {
  /** Which keys have these places for guests? */
  record AskPlaces(List<Integer> places) implements PlaceMessage {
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

  record Places(List<Invitation> settled, List<Invitation> unsettled) implements PlaceMessage {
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
