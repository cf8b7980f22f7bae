package repmesh.core.replication.read;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.bytes.Hash;
import repmesh.core.host.Disk;
import repmesh.core.host.Every;
import repmesh.core.host.Shelf;
import repmesh.core.log.Head;
import repmesh.core.log.PageHeader;
import repmesh.core.log.SkipLink;
import repmesh.core.roster.Reporter;

/**
 * Heads that searches have passed on their way down old pages. Those link only to the page before,
 * so without these every search would go all the way again.
 */
public final class Waypoints {
  /**
   * Names how far this disk held each log when it was converted. A stolen key can still sign in the
   * old format, so a page's format does not show that it was here then.
   */
  public static final String OWN_PAGES = "upgraded-pages";

  /** One answer covers the way from a waypoint to any page above the next. */
  static final int SPACING = Proof.MAX_PAGES;

  private static final String FILE = "waypoints";
  private static final long SAVE_MILLIS = 60_000;

  /** One to a volume lasts, and is saved. Of the others only the newest stay. */
  private static final int MAX_LASTING = 200_000;

  private static final int MAX_PASSING = 4_096;

  /** {@code top} is the hash of a header from which the way leads here. */
  private record Waypoint(Hash top, Head head, long nextSeq) {}

  private static final Comparator<Waypoint> ORDER =
      Comparator.<Waypoint>comparingLong(it -> it.top.a())
          .thenComparingLong(it -> it.top.b())
          .thenComparingLong(it -> it.top.c())
          .thenComparingLong(it -> it.top.d())
          .thenComparingLong(it -> it.head.number());

  private final Disk disk;
  private final Int2LongMap lastOwn = new Int2LongOpenHashMap();
  private final NavigableSet<Waypoint> all = new TreeSet<>(ORDER);
  private final Deque<Waypoint> lasting = new ArrayDeque<>();
  private final Deque<Waypoint> passing = new ArrayDeque<>();
  private final Every saves = new Every(SAVE_MILLIS);
  private @Nullable Waypoint lastSaved;

  Waypoints(Disk disk) {
    this.disk = disk;
    var in = new ByteReader(Objects.requireNonNullElse(disk.load(FILE), new byte[0]));
    while (in.remaining() > 0) {
      add(new Waypoint(Hash.read(in), Head.read(in), in.number()));
    }
    lastSaved = lasting.peekLast();
    in = new ByteReader(Objects.requireNonNullElse(disk.load(OWN_PAGES), new byte[0]));
    while (in.remaining() > 0) {
      lastOwn.put(Reporter.readNumber(in), in.number());
    }
  }

  /** Up to that old page this disk needs no way down to offer a waypoint. 0 for none. */
  long lastOwn(int log) {
    return lastOwn.get(log);
  }

  void tick(long uptimeMillis) {
    if (saves.isDue(uptimeMillis) && !Objects.equals(lastSaved, lasting.peekLast())) {
      lastSaved = lasting.peekLast();
      var out = new ByteWriter();
      for (Waypoint point : lasting) {
        point.top.write(out);
        point.head.write(out);
        out.number(point.nextSeq);
      }
      disk.save(FILE, out.toBytes());
    }
  }

  private void add(Waypoint point) {
    boolean lasts = point.head.number() % Shelf.VOLUME_PAGES == 0;
    Deque<Waypoint> queue = lasts ? lasting : passing;
    if (all.add(point)) {
      queue.add(point);
    }
    if (queue.size() > (lasts ? MAX_LASTING : MAX_PASSING)) {
      all.remove(queue.remove());
    }
  }

  /** One search's way down, from the first old header that it met. */
  final class Descent {
    private final Hash top;

    /** The lowest head that is known to be on the way from the top. */
    private Head reached;

    Descent(PageHeader first) {
      reached = first.head();
      top = reached.hash();
    }

    /** Takes a checked path that ends above the span, and gives the head to go on from. */
    Head follow(List<PageHeader> path, Span span) {
      for (PageHeader header : path) {
        if (header.number() == reached.number()
            && header.number() > 1
            && header.head().equals(reached)) {
          if (header.number() % SPACING == 0) {
            add(new Waypoint(top, reached, header.nextSeq()));
          }
          reached = SkipLink.step(header, 0);
        }
      }
      reached =
          all.subSet(new Waypoint(top, Head.NONE, 0), new Waypoint(top, reached, 0)).stream()
              .filter(it ->
                  span.from()
                      < (span.unit() == Span.Unit.PAGES ? it.head.number() + 1 : it.nextSeq))
              .map(Waypoint::head)
              .findFirst()
              .orElse(reached);
      return reached;
    }
  }
}
