package repmesh.core.log;

import java.util.List;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;

/** The entries of a page, and which of them came in requests that may be retried. */
public record Body(List<Entry> entries, List<Request> requests) {
  /** A request with an idempotency key: the key, and where its entries are in the page. */
  public record Request(RequestKey key, int offset, int count) {
    static Request read(ByteReader in) {
      return new Request(
          RequestKey.read(in), in.upTo(Header.MAX_ENTRIES), in.upTo(Header.MAX_ENTRIES));
    }

    void write(ByteWriter out) {
      key.write(out);
      out.number(offset);
      out.number(count);
    }
  }

  public static Body read(ByteReader in) {
    List<Entry> entries = in.list(Header.MAX_ENTRIES, Entry::read);
    List<Request> requests = in.list(entries.size(), Request::read);
    int free = 0;
    for (Request request : requests) {
      ByteReader.require(
          request.offset >= free
              && request.count >= 1
              && request.offset + request.count <= entries.size(),
          "requests hold entries of the page, in order, and share none");
      free = request.offset + request.count;
    }
    return new Body(entries, requests);
  }

  public void write(ByteWriter out) {
    out.list(entries, Entry::write);
    out.list(requests, Request::write);
  }
}
