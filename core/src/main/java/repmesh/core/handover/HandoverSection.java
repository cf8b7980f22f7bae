package repmesh.core.handover;

import java.util.List;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.log.Head;
import repmesh.core.membership.SignedClosing.Consent;
import repmesh.core.roster.Reporter;

/**
 * What a sealed seat's heartbeat says of the closings.
 *
 * @param uncovered pages that it has pledged, and that the last closing left out
 */
record HandoverSection(List<Signed> consents, List<PledgedPage> uncovered) {
  static final int MAX_CONSENTS = 4;
  static final int MAX_UNCOVERED = 64;

  /** Its consent to the closing of a turn. */
  record Signed(long turnMillis, Consent consent) {}

  record PledgedPage(int log, Head page) {}

  static HandoverSection read(ByteReader in) {
    return new HandoverSection(
        in.list(MAX_CONSENTS, it -> new Signed(it.number(), Consent.read(it))),
        in.list(MAX_UNCOVERED, it -> new PledgedPage(Reporter.readNumber(it), Head.read(it))));
  }

  void write(ByteWriter out) {
    out.list(
        consents,
        (it, to) -> {
          to.number(it.turnMillis);
          it.consent.write(to);
        });
    out.list(
        uncovered,
        (it, to) -> {
          to.number(it.log);
          it.page.write(to);
        });
  }
}
