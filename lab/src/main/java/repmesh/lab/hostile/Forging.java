package repmesh.lab.hostile;

import java.util.List;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.bytes.Hash;
import repmesh.core.log.Entry;
import repmesh.core.log.ForkProof;
import repmesh.core.log.Header;
import repmesh.core.log.Kind;
import repmesh.core.log.News;
import repmesh.core.log.Page;
import repmesh.core.log.SealedHeader;
import repmesh.core.log.Sequel;
import repmesh.core.roster.Invitation;
import repmesh.core.roster.Reporter;
import repmesh.core.roster.Roster;
import repmesh.core.roster.SignedRoster;
import repmesh.core.wire.Message;
import repmesh.core.wire.Message.Papers;

/** Turns the drafts that it is asked to hold into pages and proofs that their author never made. */
final class Forging implements Tactic {
  private final Means means;
  private @Nullable Page draft;

  Forging(Means means) {
    this.means = means;
    means.every(100, this::forge);
  }

  @Override
  public void receive(int peer, Message message, Route onward) {
    if (message instanceof Message.Hold hold) {
      draft = hold.draft().page();
    }
    onward.pass(peer, message);
  }

  private void forge() {
    if (draft == null) {
      return;
    }
    Page page = means.random().nextBoolean() ? draft : altered(draft);
    var proof = new ForkProof(page.sealed(), altered(draft).sealed());
    means.send(
        means.anyOf(means.peers()),
        switch (means.random().nextInt(6)) {
          case 0 -> new Message.Relay(List.of(page.bulletin()));
          case 1 -> new Message.Pulled(List.of(page.bulletin()), 1);
          case 2 -> new Message.Keep(page);
          case 3 -> new Papers(null, List.of(), List.of(proof));
          case 4 -> new Message.Relay(List.of(Sequel.of(page.bulletin())));
          default -> papers(page.signature());
        });
  }

  /** The page with a smear for its news, under this liar's seal or under its old signature. */
  private Page altered(Page page) {
    var smear = new News.Item(Kind.ATTACK, means.innocent(), Entry.CERTAIN);
    byte[] news = ByteWriter.encode(new News(List.of(smear), List.of())::write);
    Header was = page.header();
    var header =
        new Header(
            was.reporter(),
            was.number(),
            was.previousStampMillis(),
            was.stampMillis(),
            was.paidUntilMillis(),
            was.quotaUntilMillis(),
            was.firstSeq(),
            was.entryCount(),
            was.previous(),
            was.entriesHash(),
            Hash.of(news));
    byte[] seal = SealedHeader.sign(header, means.mesh(), means.host().signer()).seal();
    return new Page(header, news, page.body(), means.anyOf(List.of(seal, page.signature())));
  }

  /** A later roster under the old one's signatures, and a guest of another seat. */
  private Papers papers(byte[] signature) {
    SignedRoster real = means.node().roster();
    Roster roster = real.roster();
    var later = new Roster(roster.charter(), roster.version() + 1, roster.rows());
    int place = Reporter.FIRST_GUEST + means.anyOf(means.peers()) * Reporter.GUESTS_PER_SEAT;
    var guest = new Invitation(place, means.host().signer().key(), "forged", signature);
    return new Papers(new SignedRoster(later, real.approvals()), List.of(guest), List.of());
  }
}
