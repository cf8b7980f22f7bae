package repmesh.core.wire;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.Hash;
import repmesh.core.log.Bulletin;
import repmesh.core.log.Claim;
import repmesh.core.log.ContestAnswer;
import repmesh.core.log.Draft;
import repmesh.core.log.Excerpt;
import repmesh.core.log.ForkProof;
import repmesh.core.log.Notice;
import repmesh.core.log.Page;
import repmesh.core.log.Prefix;
import repmesh.core.log.Relayed;
import repmesh.core.log.SealedHeader;
import repmesh.core.log.WentBack;
import repmesh.core.roster.Invitation;
import repmesh.core.roster.SignedRoster;

/** All that one node can say to another. The link tells who said it. */
public sealed interface Message {
  // Custody: an author, and those who hold its pages.

  /** From a starting author: refuse my older drafts, and tell me the end of my log. */
  record AskTail(Claim claim) implements Message {}

  /**
   * Answers the claim of incarnation {@code asked} with the highest of each that is held.
   *
   * @param claim the one before, if the highest is that which is answered
   * @param lostDiskMillis the sender may have lost what it held before this time; or 0
   * @param unnotedLossMillis the same, for drafts above {@code lostDraft}; a new key counts only
   *     here
   * @param lostDraft the sender's receipt for the highest draft that it knows to have lost
   */
  record Tail(
      long asked,
      long rosterVersion,
      @Nullable Claim claim,
      @Nullable SealedHeader sealed,
      @Nullable Draft draft,
      long lostDiskMillis,
      long unnotedLossMillis,
      @Nullable Held lostDraft)
      implements Message {
    public Tail(
        long asked,
        long rosterVersion,
        @Nullable Claim claim,
        @Nullable SealedHeader sealed,
        @Nullable Draft draft) {
      this(asked, rosterVersion, claim, sealed, draft, 0, 0, null);
    }
  }

  /** From a starting author: send me {@link Papers} with the roster that your tail names. */
  record AskRoster() implements Message {}

  /** From an author: put this draft on disk. */
  record Hold(Draft draft) implements Message {}

  /** From an author whose draft is at stand-ins: put it on disk too, for my recovery to find. */
  record DraftCopy(Draft draft) implements Message {}

  /** The draft is on disk. In answer to a {@link Hold}, so is the sealed page before it. */
  record Held(long number, long incarnation, int attempt) implements Message {}

  /** From an author: the draft that you hold is sealed. */
  record Seal(long number, byte[] seal) implements Message {}

  /** From an author: put this sealed page on disk. */
  record Keep(Page page) implements Message {}

  /** The sealed page is on disk. */
  record Kept(long number) implements Message {}

  /** To an author: I need this sealed page before I can do as you ask. */
  record Lack(long number) implements Message {}

  /**
   * Asks for whole pages from page {@code from}; or if {@code bySeq}, those with entries from it.
   */
  record Fetch(long request, int reporter, boolean bySeq, long from, int limit)
      implements Message {}

  /**
   * Answers a {@link Fetch} with as much as is held and fits. Where an entry that was asked for is
   * not held, the next page that is shows that the log goes on.
   *
   * @param followsArchived whether the sender has archived the page before any of these
   * @param doubtedFrom from this page on, the sender's copy is contested; or 0
   * @param checkedUpTo up to this page, the sender has its copy on more than another's word
   */
  record Fetched(
      long request, List<Page> pages, boolean followsArchived, long doubtedFrom, long checkedUpTo)
      implements Message {
    /** From a sender that vouches for all it has. */
    public Fetched(long request, List<Page> pages) {
      this(request, pages, false, 0, pages.isEmpty() ? 0 : pages.getLast().header().number());
    }

    public Fetched with(List<Page> others) {
      return new Fetched(request, others, followsArchived, doubtedFrom, checkedUpTo);
    }

    public boolean vouchesFor(Page page) {
      return page.header().number() <= checkedUpTo && !doubts(page);
    }

    public boolean doubts(Page page) {
      return doubtedFrom != 0 && page.header().number() >= doubtedFrom;
    }
  }

  /** Asks whether the key of that log was seen to write under another number first. */
  record AskFirstLog(int reporter) implements Message {}

  /** Answers an {@link AskFirstLog} with that other number, or else with the same. */
  record FirstLog(int reporter, int first, boolean isOnlySuspected) implements Message {
    public FirstLog(int reporter, int first) {
      this(reporter, first, false);
    }
  }

  /** Asks which guests are known to have written before their keys had another number. */
  record AskGuests(long salt) implements Message {}

  /** Answers an {@link AskGuests} with a salted hash of the number and the key of each. */
  record Guests(List<Long> noted, List<Long> suspected, List<Long> sure) implements Message {
    public Guests(List<Long> noted, List<Long> suspected) {
      this(noted, suspected, List.of());
    }
  }

  /** Asks how much of each of these logs is held. */
  record AskInventory(long request, List<Integer> reporters) implements Message {}

  /**
   * Answers an {@link AskInventory}. Logs of which no page is held are left out.
   *
   * @param firstStampMillis of the first page that the sender holds of its own log, or 0
   */
  record Inventory(long request, List<Holding> holdings, long firstStampMillis)
      implements Message {}

  /**
   * The pages of one log on one disk: some from {@code first} to {@code last}. Every page up to
   * {@code gapFreeUpTo} is there, or has been archived.
   *
   * @param hash of the page {@code gapFreeUpTo}, or {@link Hash#NONE} if that is not on the disk
   * @param copyUpTo the same as {@code gapFreeUpTo}, but with pages that are archived on a word
   *     which is good only for counting copies
   */
  record Holding(int reporter, long first, long gapFreeUpTo, long last, Hash hash, long copyUpTo) {
    public Holding(int reporter, long first, long gapFreeUpTo, long last, Hash hash) {
      this(reporter, first, gapFreeUpTo, last, hash, gapFreeUpTo);
    }
  }

  // Gossip: news, between any two nodes.

  /** Subscribes to the new pages of logs, or unsubscribes, for the life of the link. */
  record Follow(List<Integer> reporters, boolean on) implements Message {}

  /** New pages of logs that are followed. */
  record Relay(List<Relayed> pages) implements Message {}

  /** A place in a log. */
  record Position(int reporter, long number) {}

  /** Asks for news from each position on, leaving out pages stamped before {@code sinceMillis}. */
  record Pull(List<Position> from, long sinceMillis) implements Message {}

  /** Answers a {@link Pull}. Of its positions, the first {@code served} were looked at. */
  record Pulled(List<Bulletin> bulletins, int served) implements Message {}

  /** The last page of a log, with 8 bits of its salted hash. */
  record Head(int reporter, long number, int fingerprint) {}

  /**
   * The heads that changed since the last such message, and a digest of the papers held. If {@code
   * brief}, their numbers are modulo {@link #BRIEF_MODULUS}.
   */
  record Heads(long salt, List<Head> heads, boolean brief, long papersDigest, boolean wantsReply)
      implements Message {
    /** What is below it takes one byte. */
    public static final int BRIEF_MODULUS = 128;
  }

  /** What proves itself, and spreads to everyone. */
  record Papers(
      @Nullable SignedRoster roster,
      List<Invitation> invitations,
      List<ForkProof> forks,
      List<SealedHeader> setBacks,
      List<WentBack> wentBack)
      implements Message {
    public Papers(
        @Nullable SignedRoster roster,
        List<Invitation> invitations,
        List<ForkProof> forks,
        List<SealedHeader> setBacks) {
      this(roster, invitations, forks, setBacks, List.of());
    }

    public Papers(WentBack word) {
      this(null, List.of(), List.of(), List.of(), List.of(word));
    }

    public Papers(
        @Nullable SignedRoster roster, List<Invitation> invitations, List<ForkProof> forks) {
      this(roster, invitations, forks, List.of());
    }
  }

  // Telling: the members of one cell.

  /**
   * The fingerprints of the cold prefixes that the sender has accused since its last such message,
   * which it sent {@code gapMillis} before this one.
   */
  record Accused(long sentMillis, long gapMillis, IntList fingerprints) implements Message {}

  /** From a cellmate that has missed an {@link Accused}. */
  record AskAccused() implements Message {}

  /**
   * Answers an {@link AskAccused}, in place of the next {@link Accused}, with all that is untold.
   */
  record AllAccused(long sentMillis, IntList fingerprints, IntList ageSeconds) implements Message {
    public static final int MOST = 500_000;
  }

  /** Untold accusations of silent reporters, while most seats can write no page to carry them. */
  record Excerpts(List<Excerpt> excerpts) implements Message {
    public static final int MOST = 64;
  }

  // Freshness: a node, and its private sample of the seats.

  /** Asks for a sign of life. */
  record Probe(long nonce) implements Message {}

  /**
   * Answers a {@link Probe}, with what the machine's own clock says.
   *
   * @param meshMillis 0 unless the node knows the mesh's time
   * @param stampMillis of the last page of its own that the node had as it started, or 0
   * @param rosterVersion of the node's roster
   * @param lostDiskMillis as in a {@link Tail}
   */
  record Echo(
      long nonce,
      long wallMillis,
      long meshMillis,
      long stampMillis,
      long rosterVersion,
      long lostDiskMillis)
      implements Message {
    public Echo(
        long nonce, long wallMillis, long meshMillis, long stampMillis, long rosterVersion) {
      this(nonce, wallMillis, meshMillis, stampMillis, rosterVersion, 0);
    }

    public Echo(long nonce, long wallMillis, long meshMillis, long stampMillis) {
      this(nonce, wallMillis, meshMillis, stampMillis, 0);
    }

    public Echo(long nonce, long wallMillis, long meshMillis) {
      this(nonce, wallMillis, meshMillis, 0);
    }
  }

  /** Asks a seat that has no heartbeat where its log ends. The time is the asker's own uptime. */
  record AskLastPage(long askedMillis) implements Message {}

  /**
   * Answers an {@link AskLastPage} with the stamp of the sender's last page, or 0, and with what a
   * page would now say of its rounds of telling and of the logs that it holds.
   */
  record LastPage(
      long askedMillis,
      long stampMillis,
      int roundsLeft,
      List<ContestAnswer> answered,
      boolean isPrompt)
      implements Message {
    /** Of the contests that the sender has answered for its held logs, but in no page. */
    public static final int MOST_ANSWERS = 256;

    public LastPage(long askedMillis, long stampMillis, int roundsLeft) {
      this(askedMillis, stampMillis, roundsLeft, List.of(), false);
    }
  }

  /** Asks for a summary of what a node holds. It first sends its papers, if they differ. */
  record AskSummary(long request, Subject subject, long papersDigest) implements Message {
    /** How far each log goes, or what each seat's record is. */
    public enum Subject {
      HEADS,
      CREDIBILITY
    }
  }

  /** Answers an {@link AskSummary}. */
  record NodeSummary(long request, byte[] content) implements Message {}

  // The decision lane: a node, and the first members of its sample.

  /**
   * A place in a node's changes of its decisions.
   *
   * @param epoch names one run of that node, since its serials start anew with each
   * @param resumeAfter in a reading of several answers, the last prefix that was looked at
   */
  record Cursor(long epoch, long serial, @Nullable Prefix resumeAfter) {
    public static final Cursor START = new Cursor(0, 0, null);
  }

  /**
   * Asks for up to {@code limit} decisions that have changed since the cursor.
   *
   * @param lone some decisions of the sender that too few of its peers hold, or no bytes
   * @param seats the digest of the sender's seats and their set-backs, or 0 for any. A node under
   *     others does not answer
   */
  record AskChanges(long request, Cursor cursor, int limit, byte[] lone, long seats)
      implements Message {
    public AskChanges(long request, Cursor cursor, int limit, byte[] lone) {
      this(request, cursor, limit, lone, 0);
    }
  }

  /**
   * Answers an {@link AskChanges}.
   *
   * @param next the sender's latest serial, and where to go on if these rows are not all
   * @param lagMillis how long ago the sender last held all that there was to decide
   * @param informedSinceMillis from when it would have learned of any quorum
   * @param isAssured whether it also knows that nothing was decided out of its reach or in its
   *     absence
   * @param countedMillis the mesh time up to which it holds every quorum that was ever complete
   * @param isRecounting whether it has yet to say what it finds in the pages since then
   * @param isBack whether it has started, or lost touch, and has not been fresh since
   */
  record Changes(
      long request,
      Cursor next,
      byte[] rows,
      long lagMillis,
      long informedSinceMillis,
      boolean isAssured,
      long countedMillis,
      boolean isRecounting,
      boolean isBack)
      implements Message {
    public Changes(
        long request, Cursor next, byte[] rows, long lagMillis, long informedSinceMillis) {
      this(request, next, rows, lagMillis, informedSinceMillis, true);
    }

    public Changes(
        long request,
        Cursor next,
        byte[] rows,
        long lagMillis,
        long informedSinceMillis,
        boolean isAssured) {
      this(
          request,
          next,
          rows,
          lagMillis,
          informedSinceMillis,
          isAssured,
          ByteReader.MAX_NUMBER,
          false,
          false);
    }

    public Changes withAssurance(boolean isAssured, long countedMillis, boolean isRecounting) {
      return new Changes(
          request,
          next,
          rows,
          lagMillis,
          informedSinceMillis,
          isAssured,
          countedMillis,
          isRecounting,
          isBack);
    }

    public Changes withBack(boolean isBack) {
      return new Changes(
          request,
          next,
          rows,
          lagMillis,
          informedSinceMillis,
          isAssured,
          countedMillis,
          isRecounting,
          isBack);
    }
  }

  /** From a seat that writes no page to carry them, while too few others do. */
  record Notices(List<Notice> notices) implements Message {}

  // Recount: a node that has a gap, and the holders of the logs.

  /**
   * Asks for up to {@code limit} pages in a row from page {@code fromPage}, or if that is 0, from
   * the first of {@code sinceMillis} or later. The first page after {@code untilMillis} is the
   * last.
   */
  record AskStretch(
      long request, int reporter, long fromPage, long sinceMillis, long untilMillis, int limit)
      implements Message {}

  /** Answers an {@link AskStretch} with as much as is held and fits. */
  record Stretch(long request, List<Page> pages) implements Message {}

  // Inquiry: a node that is asked why, and the witnesses of the logs.

  /**
   * Asks for a log's strongest verdict of one stance on a prefix, between two stamps. The search
   * goes backward from page {@code fromPage}, or if that is 0, from the later stamp.
   */
  record Search(
      long request,
      int reporter,
      Prefix prefix,
      boolean attack,
      long sinceMillis,
      long untilMillis,
      long fromPage)
      implements Message {}

  /**
   * Answers a {@link Search} for one slice of the log. It goes on from {@code nextPage}, unless
   * that is 0. If not {@code whole}, pages are missing.
   */
  record Found(long request, @Nullable Page page, long nextPage, boolean whole)
      implements Message {}
}
