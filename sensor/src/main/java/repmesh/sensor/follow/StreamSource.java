package repmesh.sensor.follow;

import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Lines that can be read only once. */
final class StreamSource implements LineSource {
  private final InputStream in;
  private final Splitter splitter = new Splitter();
  private final byte[] piece = new byte[Splitter.PIECE_BYTES];
  private long lines;

  StreamSource(InputStream in) {
    this.in = in;
  }

  @Override
  public @Nullable Lines next() throws IOException {
    while (true) {
      int length = in.read(piece);
      List<String> texts = length < 0 ? splitter.finish() : splitter.split(piece, length);
      if (!texts.isEmpty()) {
        lines += texts.size();
        return new Lines(texts, lines - texts.size() + 1, false, null, null);
      }
      if (length < 0) {
        return null;
      }
    }
  }

  @Override
  public void close() throws IOException {
    in.close();
  }
}
