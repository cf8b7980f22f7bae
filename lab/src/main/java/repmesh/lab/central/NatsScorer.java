package repmesh.lab.central;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.nats.client.Connection;
import io.nats.client.Message;
import io.nats.client.Nats;
import io.nats.client.Subscription;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.StringJoiner;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.log.entry.Entry;

/**
 * The process that reads all verdicts from a NATS server and publishes the blocks. A message of
 * blocks has a line for each change: a plus or a minus, and the prefix.
 */
final class NatsScorer {
  /** Followed by the number of the seat. */
  static final String VERDICTS = "verdicts.";

  static final String BLOCKS = "blocks";

  /** Answered once the scorer hears verdicts. */
  static final String READY = "ready";

  private static final Duration FOREVER = Duration.ZERO;

  private NatsScorer() {}

  /** Takes the server's address and the number of seats. */
  static void main(String[] arguments) throws IOException, InterruptedException {
    var scorer = new Scorer(Integer.parseInt(arguments[1]));
    try (Connection server = Nats.connect(arguments[0])) {
      Subscription verdicts = server.subscribe(VERDICTS + "*");
      server
          .createDispatcher(question -> server.publish(question.getReplyTo(), new byte[0]))
          .subscribe(READY);
      while (verdicts.isActive()) {
        String changes = score(scorer, verdicts.nextMessage(FOREVER));
        if (!changes.isEmpty()) {
          server.publish(BLOCKS, changes.getBytes(US_ASCII));
        }
      }
    }
  }

  static byte[] encode(List<Entry> entries) {
    return ByteWriter.encode(out -> out.list(entries, Entry::write));
  }

  static void tell(Message blocks, Central.Subscriber subscriber) {
    new String(blocks.getData(), US_ASCII)
        .lines()
        .forEach(line -> subscriber.saw(line.substring(1), line.startsWith("+")));
  }

  private static String score(Scorer scorer, Message verdicts) {
    int seat = Integer.parseInt(verdicts.getSubject().substring(VERDICTS.length()));
    byte[] data = verdicts.getData();
    var changes = new StringJoiner("\n");
    for (Entry entry : ByteReader.decode(data, in -> in.list(data.length, Entry::read))) {
      scorer
          .hear(seat, entry)
          .ifPresent(change -> changes.add((change.blocked() ? "+" : "-") + change.prefix()));
    }
    return changes.toString();
  }
}
