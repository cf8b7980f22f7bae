package repmesh.core.log;

import java.util.List;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.bytes.Hash;
import repmesh.core.log.entry.RequestKey;

/**
 * A page as its holders keep it. The idempotency keys of its requests can be longer than the
 * entries, and only the author needs them. So they are not relayed, and only the author and the
 * witnesses keep them.
 */
public record StoredPage(Page page, List<Request> requests) {
  private static final Hash NO_REQUESTS = hashOf(List.of());

  /** An old page has its requests within it. */
  public StoredPage {
    requests = page.header().isLegacy() ? page.legacy().requests(Request::read) : requests;
  }

  /** A request with an idempotency key, and where its entries are in the page. */
  public record Request(RequestKey key, int offset, int count) {
    static Request read(ByteReader in) {
      return new Request(
          new RequestKey(in.fixed64(), in.fixed64()),
          in.upTo(PageHeader.MAX_ENTRIES),
          in.upTo(PageHeader.MAX_ENTRIES));
    }

    void write(ByteWriter out) {
      out.fixed64(key.high());
      out.fixed64(key.low());
      out.number(offset);
      out.number(count);
    }
  }

  /** What a header says of these requests. */
  public static Hash hashOf(List<Request> requests) {
    return Hash.of(ByteWriter.encode(out -> out.list(requests, Request::write)));
  }

  /** False if the page has requests, but its holder only heard it and so lacks them. */
  public boolean isWhole() {
    return page.header().isLegacy()
        || !requests.isEmpty()
        || NO_REQUESTS.equals(page.header().requestsHash());
  }

  public static StoredPage read(ByteReader in) {
    StoredPage stored = readHeld(in);
    ByteReader.require(stored.isWhole(), "the page lacks its requests");
    return stored;
  }

  /** Reads a page that need not be {@linkplain #isWhole whole}. */
  public static StoredPage readHeld(ByteReader in) {
    Page page = Page.read(in);
    var stored =
        new StoredPage(
            page,
            page.header().isLegacy()
                ? List.of()
                : in.list(page.header().entryCount(), Request::read));
    ByteReader.require(
        stored.requests.isEmpty()
            || page.header().isLegacy()
            || hashOf(stored.requests).equals(page.header().requestsHash()),
        "the requests do not match the header");
    return stored;
  }

  public void write(ByteWriter out) {
    page.write(out);
    if (!page.header().isLegacy()) {
      out.list(requests, Request::write);
    }
  }
}
