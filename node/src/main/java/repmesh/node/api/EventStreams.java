package repmesh.node.api;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.ArrayDeque;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import repmesh.core.decision.state.State;
import repmesh.node.http.Answer;
import repmesh.node.http.Budget;
import repmesh.node.http.Json;
import repmesh.node.http.Limits;
import repmesh.node.http.Listing;
import repmesh.node.http.Problem;
import repmesh.node.http.Request;
import repmesh.node.http.Source;

/** Tells changes to clients as server-sent events. For the API's thread only. */
final class EventStreams {
  /** No run's id, so a client that is cut off part way through a resend gets all of it again. */
  private static final String RESEND_ID = "0";

  private static final int MAX_STREAMS = 256;
  private static final int EVENTS_PER_PIECE = 256;

  /** A turn of a starved thread is long, and most changes are of states that nobody asked for. */
  private static final int MOST_READS_PER_PIECE = 16;

  private final Events events;
  private final Executor apiThread;
  private final Room readers;

  /** A sensor follows events, so slow holders of a read token must not be able to shut it out. */
  private final Room sensors = new Room(new Budget(Limits.DEFAULT.answerBytes()));

  private final Set<Stream> streams = new LinkedHashSet<>();

  /**
   * Where a stream starts.
   *
   * @param resend the state as of {@code position}, for a client whose id cannot be resumed from
   */
  record Start(long position, @Nullable List<Change> resend) {}

  EventStreams(Events events, Executor apiThread, Budget answers) {
    this.events = events;
    this.apiThread = apiThread;
    this.readers = new Room(answers);
  }

  Answer open(Set<State> states, Start start) {
    return open(states, start, readers);
  }

  /** For a token that may report. */
  Answer openForSensor(Set<State> states, Start start) {
    return open(states, start, sensors);
  }

  /** Refuses a stream that could not be opened, before its resend of so many events is gathered. */
  void checkRoom(Request request, long resent) {
    (request.mayReport() ? sensors : readers).checkFor(resent);
  }

  private Answer open(Set<State> states, Start start, Room room) {
    room.checkFor(0);
    List<Change> resend = start.resend();
    Map<String, String> headers = new LinkedHashMap<>();
    headers.put("Cache-Control", "no-store");
    headers.put("Last-Event-ID", resend == null ? events.idOf(start.position()) : RESEND_ID);
    headers.put("Resent-Events", Integer.toString(resend == null ? 0 : resend.size()));
    var stream = new Stream(room, states, start.position(), resend == null ? List.of() : resend);
    streams.add(stream);
    room.streams++;
    wakeAll();
    return new Answer.Streamed("text/event-stream", headers, stream);
  }

  /**
   * A comment on each stream shows the client, and any proxy between, that it is alive. After the
   * first, one more tells when every change so far has been sent.
   */
  void keepAlive() {
    for (Stream stream : streams) {
      stream.commentDue = true;
      stream.wake.run();
    }
  }

  int count() {
    return streams.size();
  }

  /** Asks for the next call first, so that no change falls between a stream's read and the ask. */
  private void wakeAll() {
    if (!streams.isEmpty()) {
      Set<State> wanted = EnumSet.noneOf(State.class);
      streams.forEach(stream -> wanted.addAll(stream.states));
      events.onNextChange(wanted, () -> apiThread.execute(this::wakeAll));
      streams.forEach(stream -> stream.wake.run());
    }
  }

  /** What the streams of one kind of token share. */
  private static final class Room {
    final Budget answers;
    int streams;

    Room(Budget answers) {
      this.answers = answers;
    }

    void checkFor(long resent) {
      if (streams >= MAX_STREAMS) {
        throw Problem.unavailable("The node already serves " + MAX_STREAMS + " event streams.");
      }
      if (resent > 0) {
        answers.checkRoomFor(resent * Listing.ITEM_BYTES);
      }
    }
  }

  private final class Stream implements Source {
    private final Room room;
    private final Set<State> states;

    /** The changes before this are history, which is old at the client's own wish. */
    private final long openedAt = events.end();

    private ArrayDeque<Change> resend;
    private long takenBytes;
    private long position;
    private Runnable wake = () -> {};
    private boolean commentDue;
    private boolean hasCommented;
    private boolean hasCaughtUp;
    private boolean overtaken;

    Stream(Room room, Set<State> states, long position, List<Change> resend) {
      this.room = room;
      this.takenBytes = (long) resend.size() * Listing.ITEM_BYTES;
      if (takenBytes > 0) {
        room.answers.take(takenBytes);
      }
      this.states = states;
      this.position = position;
      this.resend = new ArrayDeque<>(resend);
    }

    @Override
    public void open(Runnable wake) {
      this.wake = wake;
    }

    @Override
    public byte @Nullable [] next() {
      var text = new StringBuilder();
      if (commentDue) {
        commentDue = false;
        hasCommented = true;
        text.append(": keep-alive\n\n");
      } else if (!resend.isEmpty()) {
        writeResend(text);
      } else if (!writeChanges(text)) {
        if (!hasCommented || hasCaughtUp || overtaken) {
          return null;
        }
        hasCaughtUp = true;
        text.append(": caught up\n\n");
      }
      return text.toString().getBytes(US_ASCII);
    }

    /** A reader that the ring has overtaken is dropped, and is resent the state when it returns. */
    @Override
    public boolean isFinished() {
      return overtaken;
    }

    @Override
    public boolean isEndless() {
      return true;
    }

    @Override
    public void close() {
      streams.remove(this);
      room.streams--;
      dropResend();
    }

    private void writeResend(StringBuilder text) {
      boolean stale = events.isStale();
      for (int i = 0; i < EVENTS_PER_PIECE && !resend.isEmpty(); i++) {
        Change change = resend.remove();
        write(text, resend.isEmpty() ? events.idOf(position) : RESEND_ID, change, stale);
      }
      if (resend.isEmpty()) {
        dropResend();
      }
    }

    private boolean writeChanges(StringBuilder text) {
      long before = position;
      for (int i = 0; i < MOST_READS_PER_PIECE && text.length() < PIECE_BYTES; i++) {
        List<Change> changes = events.read(position, EVENTS_PER_PIECE);
        overtaken = changes == null;
        if (changes == null || changes.isEmpty()) {
          break;
        }
        boolean stale = events.isStaleAt(Math.max(openedAt, position + changes.size()));
        for (Change change : changes) {
          position++;
          if (change.entersOrLeaves(states)) {
            write(text, events.idOf(position), change, stale);
          }
        }
      }
      return position > before;
    }

    private void dropResend() {
      resend = new ArrayDeque<>(0);
      room.answers.giveBack(takenBytes);
      takenBytes = 0;
    }
  }

  /** Neither a prefix nor a state has a character that JSON would escape. */
  private static void write(StringBuilder text, String id, Change change, boolean staleNow) {
    text.append("id: ").append(id);
    text.append("\ndata: {\"prefix\":\"").append(change.prefix());
    text.append("\",\"state\":\"").append(Json.word(change.to()));
    text.append("\",\"stale\":").append(change.stale() || staleNow);
    text.append(change.awaitsCertificate() ? ",\"certified\":false" : "");
    text.append(",\"time\":\"").append(Json.time(change.atMillis())).append("\"}\n\n");
  }
}
