package repmesh.core.migration;

import java.util.List;
import java.util.stream.Stream;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.bytes.Hash;
import repmesh.core.certification.CarriedFindings;
import repmesh.core.log.Head;
import repmesh.core.log.Page;
import repmesh.core.log.StoredPage;
import repmesh.core.replication.finality.SavedMark;
import repmesh.core.roster.Reporter;

/**
 * Where the logs of a stopped mesh end. An operator puts it beside each key, so it is believed.
 *
 * @param findings what over f seats had saved without certificates
 * @param uncounted the pages that may {@linkplain OldClears lift} a block of those
 * @param absent the seats that gave no file
 */
public record MergedHeads(
    Hash mesh,
    List<End> ends,
    CarriedFindings findings,
    List<Page> uncounted,
    List<Integer> absent) {
  private static final String TITLE = "repmesh merged heads 1";

  /**
   * The end of one log.
   *
   * @param isOld whether that page is of disk versions 6 to 8
   * @param isSplit whether branches go on from there
   * @param lastPages the head's own first. One disk may have been the last to have them
   */
  public record End(
      int log, Head head, boolean isOld, boolean isSplit, List<StoredPage> lastPages) {
    /** The head, and those just below it. */
    List<Head> knownHeads() {
      return Stream.concat(Stream.of(head), lastPages.stream().skip(1).map(it -> it.page().head()))
          .toList();
    }

    static End read(ByteReader in) {
      return new End(
          Reporter.readNumber(in),
          Head.read(in),
          in.flag(),
          in.flag(),
          in.list(SavedMark.MAX_BEFORE, StoredPage::readHeld));
    }

    void write(ByteWriter out) {
      out.number(log);
      head.write(out);
      out.flag(isOld);
      out.flag(isSplit);
      out.list(lastPages, StoredPage::write);
    }
  }

  /** All that it has, some of them twice. A disk with no clear may have had a newer accusation. */
  Stream<Page> lastOldPages() {
    return Stream.concat(
        uncounted.stream(),
        ends.stream()
            .filter(End::isOld)
            .flatMap(end -> end.lastPages.stream().map(StoredPage::page)));
  }

  public static MergedHeads read(ByteReader in) {
    ByteReader.require(in.text().equals(TITLE), "it is no file of merged heads");
    return new MergedHeads(
        Hash.read(in),
        in.list(Reporter.LIMIT, End::read),
        CarriedFindings.read(in),
        in.remaining() > 0 ? in.list(in.remaining(), Page::read) : List.of(),
        in.remaining() > 0 ? in.list(Reporter.LIMIT, Reporter::readNumber) : List.of());
  }

  public void write(ByteWriter out) {
    out.text(TITLE);
    mesh.write(out);
    out.list(ends, End::write);
    findings.write(out);
    out.list(uncounted, Page::write);
    out.list(absent, (seat, to) -> to.number(seat));
  }
}
