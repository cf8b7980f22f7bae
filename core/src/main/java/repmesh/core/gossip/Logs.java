package repmesh.core.gossip;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.Hash;
import repmesh.core.bytes.MalformedException;
import repmesh.core.host.Self;
import repmesh.core.log.Allowance;
import repmesh.core.log.Bulletin;
import repmesh.core.log.ForkProof;
import repmesh.core.log.Header;
import repmesh.core.log.News;
import repmesh.core.log.SealedHeader;
import repmesh.core.shelf.RecentNews;

/**
 * How far this node has followed each log. It alone decides whether a page is the next one, by
 * rules that every node applies alike, so that what one honest node counts the others will too.
 */
public final class Logs {
  /** A page stamped further ahead than this waits: it is left for now, and pulled again. */
  private static final long FUTURE_MILLIS = 2_000;

  private static final int HASHES_KEPT = 16;

  /** What became of a page. */
  enum Result {
    ACCEPTED,
    KNOWN,
    AFTER_A_GAP,
    REFUSED
  }

  /** Hears of each page once, in its log's order. */
  interface Listener {
    void accepted(Bulletin bulletin, News news, int from);
  }

  private static final class Track {
    SealedHeader head;
    final @Nullable Hash[] hashes = new Hash[HASHES_KEPT];
    long serial;

    Track(int reporter) {
      head = new SealedHeader(Header.origin(reporter), new byte[0]);
      hashes[0] = Hash.NONE;
    }
  }

  private final Self self;
  private final RecentNews recent;
  private final Registry registry;
  private final long memoryMillis;
  private final Listener listener;
  private final Int2ObjectMap<Track> tracks = new Int2ObjectLinkedOpenHashMap<>();
  private final Int2LongMap vouchedEnds = new Int2LongOpenHashMap();
  private long serial;

  Logs(Self self, RecentNews recent, Registry registry, long memoryMillis, Listener listener) {
    this.self = self;
    this.recent = recent;
    this.registry = registry;
    this.memoryMillis = memoryMillis;
    this.listener = listener;
  }

  /** The last page followed, or the log's origin. */
  public Header head(int reporter) {
    Track track = tracks.get(reporter);
    return track == null ? Header.origin(reporter) : track.head.header();
  }

  /** Whether this node takes the next page of the log. */
  public boolean isFollowed(int reporter) {
    return counts(reporter)
        && (!self.directory().get(reporter).retired()
            || head(reporter).number() < vouchedEnds.get(reporter));
  }

  /** Whether the log is a known reporter's, and has not forked. */
  public boolean counts(int reporter) {
    return self.directory().find(reporter) != null && !registry.hasForked(reporter);
  }

  /**
   * An honest node has followed the log this far. A retired key may be stolen, so its log is taken
   * no further, yet what some have counted of it must reach all.
   */
  public void vouchFor(int reporter, long number) {
    vouchedEnds.mergeLong(reporter, number, Math::max);
  }

  /** The heads whose news is young enough to matter, and changed after {@code serial}. */
  public List<Header> headsChangedAfter(long serial) {
    long horizon = horizonMillis();
    var heads = new ArrayList<Header>();
    for (Track track : tracks.values()) {
      Header head = track.head.header();
      if (track.serial > serial && head.stampMillis() >= horizon && counts(head.reporter())) {
        heads.add(head);
      }
    }
    return heads;
  }

  /** Counts the pages accepted. */
  long serial() {
    return serial;
  }

  /** News stamped before this no longer matters. */
  long horizonMillis() {
    return self.nowMillis() - memoryMillis;
  }

  /** The hash of one of the last few pages followed. */
  @Nullable Hash hash(int reporter, long number) {
    Track track = tracks.get(reporter);
    long behind = track == null ? -1 : track.head.header().number() - number;
    return track == null || behind < 0 || behind >= HASHES_KEPT ? null : track.hashes[slot(number)];
  }

  /** Takes a page from a peer, or from this node itself if its seal needs no checking. */
  Result offer(Bulletin bulletin, int from) {
    Header header = bulletin.header();
    long horizon = horizonMillis();
    if (!isFollowed(header.reporter())
        || header.stampMillis() < horizon
        || header.stampMillis() > self.nowMillis() + FUTURE_MILLIS) {
      return Result.REFUSED;
    }
    Track track = tracks.computeIfAbsent(header.reporter(), Track::new);
    Header head = track.head.header();
    if (header.number() <= head.number()) {
      compare(bulletin, track.head, from);
      return Result.KNOWN;
    }
    if (header.number() > head.number() + 1 && !ForkProof.conflict(head, header)) {
      boolean skipsOnlyOldNews =
          head.stampMillis() < horizon && header.previousStampMillis() < horizon;
      return skipsOnlyOldNews ? accept(track, bulletin, from) : Result.AFTER_A_GAP;
    }
    if (header.follows(head, Objects.requireNonNull(track.hashes[slot(head.number())]))) {
      return accept(track, bulletin, from);
    }
    if (head.number() > 0) {
      registry.accuse(new ForkProof(track.head, bulletin.sealed()), from);
    }
    return Result.REFUSED;
  }

  private Result accept(Track track, Bulletin bulletin, int from) {
    Header header = bulletin.header();
    News news;
    try {
      news = ByteReader.decode(bulletin.news(), News::read);
    } catch (MalformedException _) {
      return Result.REFUSED;
    }
    if (!Allowance.toRead(self.roster(), header).admits(track.head.header(), header, news.size())) {
      self.count("pages_over_allowance");
      return Result.REFUSED;
    }
    if (!self.isGenuine(bulletin.sealed(), from)) {
      return Result.REFUSED;
    }
    if (header.number() > track.head.header().number() + 1) {
      Arrays.fill(track.hashes, null);
    }
    track.head = bulletin.sealed();
    track.hashes[slot(header.number())] = header.hash();
    track.serial = ++serial;
    listener.accepted(bulletin, news, from);
    return Result.ACCEPTED;
  }

  private void compare(Bulletin other, SealedHeader head, int from) {
    Header header = other.header();
    Hash known = hash(header.reporter(), header.number());
    if (known == null && ForkProof.conflict(header, head.header())) {
      registry.accuse(new ForkProof(other.sealed(), head), from);
    } else if (known != null && !known.equals(header.hash())) {
      Bulletin ours = recent.get(header.reporter(), header.number());
      if (ours != null && !ours.header().equals(header)) {
        registry.accuse(new ForkProof(ours.sealed(), other.sealed()), from);
      }
    }
  }

  private static int slot(long number) {
    return (int) (number % HASHES_KEPT);
  }
}
