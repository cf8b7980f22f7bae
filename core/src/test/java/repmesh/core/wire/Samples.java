package repmesh.core.wire;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.bytes.Hash;
import repmesh.core.log.Body;
import repmesh.core.log.Category;
import repmesh.core.log.Claim;
import repmesh.core.log.Draft;
import repmesh.core.log.Entry;
import repmesh.core.log.EntryTree;
import repmesh.core.log.Excerpt;
import repmesh.core.log.ForkProof;
import repmesh.core.log.Header;
import repmesh.core.log.Kind;
import repmesh.core.log.News;
import repmesh.core.log.Notice;
import repmesh.core.log.Page;
import repmesh.core.log.Prefix;
import repmesh.core.log.RequestKey;
import repmesh.core.log.SealedHeader;
import repmesh.core.log.Sequel;
import repmesh.core.roster.Charter;
import repmesh.core.roster.Directory;
import repmesh.core.roster.Key;
import repmesh.core.roster.Roster;
import repmesh.core.roster.SignedRoster;
import repmesh.core.roster.Signer;

/** One of every message, with no two fields alike, so that a swap shows. */
final class Samples {
  static final Prefix V4 = Prefix.parse("198.51.100.0/24");
  static final Prefix V6 = Prefix.parse("2001:db8::/48");
  static final List<Entry> ENTRIES =
      List.of(new Entry(Kind.ATTACK, V4, Category.DDOS, 80), Entry.confirmation(V6, false));
  static final Body BODY = new Body(ENTRIES, List.of(new Body.Request(new RequestKey(1, 2), 0, 2)));
  static final News NEWS =
      new News(ENTRIES.stream().map(News.Item::of).toList(), List.of(new Notice(V4, true, 900)));

  private static final Signer AUTHOR = new HashSigner(1);
  private static final Roster ROSTER =
      Roster.found(
          new Charter("mesh", List.of(new HashSigner(9).key()), 1),
          List.of(applicant(0), applicant(1), applicant(2)));
  private static final Hash MESH = ROSTER.meshId();

  /** Its signature is a hash of what it signs, so the bytes of a sample pin that too. */
  private record HashSigner(int id) implements Signer {
    @Override
    public Key key() {
      var bytes = new byte[Key.BYTES];
      Arrays.fill(bytes, (byte) id);
      return new Key(bytes);
    }

    @Override
    public byte[] sign(byte[] message) {
      return Arrays.copyOf(ByteWriter.encode(Hash.of(message)::write), SIGNATURE_BYTES);
    }
  }

  private Samples() {}

  static List<Message> messages() {
    var all = new ArrayList<>(custody());
    all.addAll(gossipAndFreshness());
    return all;
  }

  private static List<Message> custody() {
    Page page = page(2_000);
    Claim claim = Claim.sign(70_000, MESH, AUTHOR);
    Draft draft = Draft.sign(page, 70_000, 3, MESH, AUTHOR);
    return List.of(
        new Message.AskTail(claim),
        new Message.Tail(
            69_000,
            4,
            claim,
            page.sealed(),
            draft,
            1_700_000_000_000L,
            5,
            new Message.Held(301, 70_000, 1)),
        new Message.Tail(69_000, 4, null, null, null),
        new Message.AskRoster(),
        new Message.Hold(draft),
        new Message.DraftCopy(draft),
        new Message.Held(300, 70_000, 3),
        new Message.Seal(300, page.signature()),
        new Message.Keep(page),
        new Message.Kept(300),
        new Message.Lack(299),
        new Message.Fetch(-2, 7, true, 300, 50),
        new Message.Fetched(-2, List.of(page)),
        new Message.AskFirstLog(7),
        new Message.FirstLog(7, 65_536, true),
        new Message.AskGuests(-2),
        new Message.Guests(List.of(5L, -6L), List.of(7L), List.of(5L)),
        new Message.AskInventory(-2, List.of(7, 65_536)),
        new Message.Inventory(
            -2, List.of(new Message.Holding(7, 1, 200, 300, Hash.of(new byte[] {1}), 250)), 5_000));
  }

  private static List<Message> gossipAndFreshness() {
    Page page = page(2_000);
    return List.of(
        new Message.Follow(List.of(7, 65_536), true),
        new Message.Relay(List.of(page.bulletin(), Sequel.of(page.bulletin()))),
        new Message.Pull(List.of(new Message.Position(7, 300)), 1_000),
        new Message.Pulled(List.of(page.bulletin().unsealed(), page.bulletin()), 2),
        new Message.Heads(
            -3,
            List.of(new Message.Head(7, 300, 0xbe), new Message.Head(9, 4, 0xef)),
            false,
            5,
            true),
        new Message.Papers(
            SignedRoster.unsigned(ROSTER).signedBy(new HashSigner(9)),
            List.of(new Directory(ROSTER).invite(AUTHOR, new HashSigner(8).key(), "guest")),
            List.of(
                new ForkProof(page.sealed(), List.of(page(2_002).header()), page(2_001).sealed()))),
        new Message.Accused(2_000, 75, IntList.of(-1, 7)),
        new Message.AskAccused(),
        new Message.AllAccused(2_000, IntList.of(-1, 7), IntList.of(0, 599)),
        new Message.Excerpts(List.of(Excerpt.of(page, BitSet.valueOf(new long[] {1})))),
        new Message.Notices(NEWS.notices()),
        new Message.Probe(-4),
        new Message.Echo(-4, 1_000, 1),
        new Message.AskLastPage(5_000),
        new Message.LastPage(5_000, 1_000, 1),
        new Message.AskChanges(-5, new Message.Cursor(7, 300, V4), 9, new byte[] {1, 2, 3}, 77),
        new Message.Changes(-5, new Message.Cursor(7, 301, null), new byte[] {1, 2, 3}, 500, 0),
        new Message.AskSummary(-5, Message.AskSummary.Subject.CREDIBILITY, 6),
        new Message.NodeSummary(-5, new byte[] {1, 2, 3}),
        new Message.Search(-6, 7, V4, true, 1_000, 2_000, 300),
        new Message.Found(-6, page, 299, true),
        new Message.AskStretch(-7, 7, 300, 1_000, 2_000, 256),
        new Message.Stretch(-7, List.of(page)));
  }

  private static Page page(long stampMillis) {
    byte[] news = ByteWriter.encode(NEWS::write);
    byte[] body = ByteWriter.encode(BODY::write);
    var previous = new Hash(5, 6, 7, 8);
    var header =
        new Header(
            1,
            300,
            1_500,
            stampMillis,
            2_010,
            2_020,
            41,
            2,
            previous,
            EntryTree.hashOf(body),
            Hash.of(news));
    return new Page(header, news, body, SealedHeader.sign(header, MESH, AUTHOR).seal());
  }

  private static Roster.Applicant applicant(int id) {
    return new Roster.Applicant(new HashSigner(id).key(), "n" + id, "s" + id, "h:" + (id + 1));
  }
}
