package repmesh.lab.central;

import java.io.IOException;
import java.net.URI;
import java.util.List;
import repmesh.core.log.entry.Entry;

/** A running central service. Closing it leaves nothing behind. */
public interface Central extends AutoCloseable {
  /** Told of each block and lift as it arrives, on some thread of the service's client. */
  interface Subscriber {
    void saw(String prefix, boolean blocked);
  }

  /** One sensor's connection. */
  interface Reporter {
    /** Returns once the entries are stored. After a failure they may or may not be. */
    void post(List<Entry> entries) throws IOException, InterruptedException;
  }

  URI address();

  /** The processes whose cost is the service's. Its clients are not among them. */
  List<Long> pids();

  Reporter reporter(int seat) throws IOException, InterruptedException;

  /** Returns once the subscriber can miss nothing. */
  void subscribe(int seat, Subscriber subscriber) throws IOException, InterruptedException;

  /** How often a subscriber was not sent a block, and was told of it with the next one anyway. */
  default long forgivenBlocks() {
    return 0;
  }

  @Override
  void close() throws IOException;
}
