package repmesh.core.migration;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.bytes.Hash;
import repmesh.core.certification.CarriedFindings;
import repmesh.core.host.Disk;
import repmesh.core.log.Head;
import repmesh.core.log.Page;
import repmesh.core.log.PageHeader;
import repmesh.core.log.PageStore;
import repmesh.core.log.SkipLink;
import repmesh.core.log.StoredPage;
import repmesh.core.replication.finality.Finality;
import repmesh.core.replication.finality.SavedMark;
import repmesh.core.roster.Directory;
import repmesh.core.roster.Invitation;
import repmesh.core.roster.RefusedException;
import repmesh.core.roster.Reporter;
import repmesh.core.roster.Rules;
import repmesh.core.roster.Verifier;

/**
 * Where one stopped node's logs end, beyond what it knows to be final. Its node may have lied.
 *
 * @param uncounted the pages that may {@linkplain OldClears lift} a block of its findings
 */
public record NodeHeads(
    Hash mesh, int node, List<Chain> chains, CarriedFindings findings, List<Page> uncounted) {
  static final int MAX_HEADERS = 256;

  private static final String TITLE = "repmesh heads 1";

  /** A stand-in's older pages say nothing of a log's end, and are too far down to compare. */
  private static final long RECENT_MILLIS = 60_000;

  /**
   * The end of one log.
   *
   * @param invitation a guest's, by which its signature is checked
   * @param lastPages the newest first. Those that the node only heard lack their requests
   * @param headers those of the pages too, the newest first
   */
  public record Chain(
      @Nullable Invitation invitation, List<StoredPage> lastPages, List<PageHeader> headers) {
    int log() {
      return top().reporter();
    }

    PageHeader top() {
      return headers.getFirst();
    }

    /** Whether its author has signed all of it. */
    boolean isGenuine(Directory seats, Verifier verifier) {
      for (int i = 0; i < headers.size(); i++) {
        PageHeader header = headers.get(i);
        if ((i > 0 && !headers.get(i - 1).continues(header, header.head().hash()))
            || (i < lastPages.size() && !lastPages.get(i).page().head().equals(header.head()))) {
          return false;
        }
      }
      Directory directory = seats;
      if (invitation != null) {
        try {
          invitation.check(seats.roster(), verifier);
        } catch (RefusedException _) {
          return false;
        }
        directory = seats.with(List.of(invitation));
      }
      for (StoredPage stored : lastPages) {
        if (!stored.page().signed().isGenuine(directory, seats.roster().meshId(), verifier)) {
          return false;
        }
      }
      return true;
    }

    static Chain read(ByteReader in) {
      var chain =
          new Chain(
              in.optional(Invitation::read),
              in.list(SavedMark.MAX_BEFORE, StoredPage::readHeld),
              in.list(MAX_HEADERS, PageHeader::read));
      ByteReader.require(
          !chain.lastPages.isEmpty() && chain.lastPages.size() <= chain.headers.size(),
          "a log's end has its last page");
      return chain;
    }

    void write(ByteWriter out) {
      out.optional(invitation, Invitation::write);
      out.list(lastPages, StoredPage::write);
      out.list(headers, PageHeader::write);
    }
  }

  /** Reads folders that are not converted yet, and changes nothing. */
  public static NodeHeads of(
      Directory directory, int self, Rules rules, Disk data, KeyFiles files) {
    RefusedException.unless(
        !Migration.hasPresentMarks(files), "this node's folders have been converted already");
    var pages = new PageStore(data.vault());
    var marks = new OldMarks(files.load(KeyFiles.Name.MARKS), pages);
    Page own = pages.lastLegacy(self);
    long recentMillis = own == null ? 0 : own.stampMillis() - RECENT_MILLIS;
    var chains = new ArrayList<Chain>();
    for (Reporter author : directory.reporters()) {
      int log = author.number();
      StoredPage last = lastPage(pages, log);
      if (last != null
          && last.page().number() > marks.finalHead(log).number()
          && (Finality.holdsWhole(directory, self, log)
              || !last.page().header().isLegacy()
              || last.page().stampMillis() >= recentMillis)) {
        chains.add(
            chainFrom(last, pages, Reporter.isGuest(log) ? directory.invitation(log) : null));
      }
    }
    CarriedFindings findings =
        OldTail.isIn(files, data::load, self)
            ? OldFindings.in(data::load, directory.roster(), rules)
            : CarriedFindings.NONE;
    List<Page> uncounted =
        new OldClears(directory.roster(), rules)
            .pagesIn(pages, findings, OldFindings.forkersIn(data::load)::contains);
    return new NodeHeads(directory.roster().meshId(), self, chains, findings, uncounted);
  }

  public static NodeHeads read(ByteReader in) {
    ByteReader.require(in.text().equals(TITLE), "it is no file of one node's heads");
    return new NodeHeads(
        Hash.read(in),
        Reporter.readNumber(in),
        in.list(Reporter.LIMIT, Chain::read),
        CarriedFindings.read(in),
        in.remaining() > 0 ? in.list(in.remaining(), Page::read) : List.of());
  }

  public void write(ByteWriter out) {
    out.text(TITLE);
    mesh.write(out);
    out.number(node);
    out.list(chains, Chain::write);
    findings.write(out);
    out.list(uncounted, Page::write);
  }

  private static @Nullable StoredPage lastPage(PageStore pages, int log) {
    long highest = pages.shelf().highest(log);
    return highest == 0 ? null : pages.get(log, highest);
  }

  private static Chain chainFrom(
      StoredPage last, PageStore pages, @Nullable Invitation invitation) {
    var lastPages = new ArrayList<StoredPage>();
    var headers = new ArrayList<PageHeader>();
    for (StoredPage at = last; at != null && headers.size() < MAX_HEADERS; ) {
      PageHeader header = at.page().header();
      headers.add(header);
      if (lastPages.size() < SavedMark.MAX_BEFORE) {
        lastPages.add(at);
      }
      Head before = SkipLink.step(header, header.number() - 1);
      at = before.number() == 0 ? null : pages.get(header.reporter(), before);
    }
    return new Chain(invitation, lastPages, headers);
  }
}
