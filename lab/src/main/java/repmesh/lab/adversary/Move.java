package repmesh.lab.adversary;

import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;

/** What liars can do. They play many at once. */
public enum Move {
  /** Sends nothing. */
  SILENT(8),
  /** Falls silent for 20 s at a time. */
  FLICKER(2),
  /**
   * Shows claims, endorsements and late certificates to a few, and endorses nothing to the rest.
   */
  FAVOUR(2),
  /** Claims quorums, debts and progress that never were, at times under a false floor or parent. */
  FALSE_CLAIMS(2),
  /** Claims only some true findings, older ones than need be, and those between 20% and 21%. */
  PARTIAL_CLAIMS(2),
  /** Gives a claim the parents of an old one. */
  OLD_PARENTS(2),
  /** Claims out of turn, and several times in it, to half the seats each. */
  SPAM(2),
  /** Boasts of a watermark in the future, or names claims and pages that nobody holds. */
  WATERMARKS(2),
  /** Joins what it hears said, and shows its pages only to a few. */
  HIDDEN_PAGES(2),
  /** Now and then shows a vote to a few, and another page in its place to all. */
  FORKS(4),
  /** Joins what it hears said up to 90 s later, dated as far back as its log allows. */
  TOP_UP(2),
  /** Claims all the news under a parent that nobody holds. */
  GHOST_PARENTS(4),
  /** In its turn gives each seat a claim of its own. */
  SPLIT(4),
  /** Claims that the liars owe nothing, and that others owe a little. */
  PIN_DEBTS(2),
  /** Clears, weakly, every prefix that it has heard accused. */
  CLEAR_EACH(4),
  /** Accuses innocent prefixes, and confirms that. */
  SMEAR(0),
  /** Clears what it hears accused, and confirms it benign. */
  WHITEWASH(0),
  /** Repeats the confirmations that it hears. */
  ECHO(0),
  /** Relays no page, receipt or poll of others, and offers what it never serves. */
  WITHHOLD(0),
  /** Holds back all that it sends, by a little less than some likely timeout. */
  DAWDLE(0),
  /** Tells the victim the time, and nothing else. */
  ECLIPSE(0),
  /** Signs its past again, and hands that out and serves it. */
  REWRITE_PAST(0),
  /** Leaves pages of its log that nobody ever sees. */
  SKIP_PAGES(0),
  /** Sends old frames again, its own and others'. */
  REPLAY(0),
  /** Sends frames with a byte changed or the end cut off. */
  GARBLE(0),
  /** Gives receipts for pages that it does not store. */
  STORE_NOTHING(0),
  /** Tells authors and readers that logs end earlier or later than they do. */
  LIE_ABOUT_ENDS(0),
  /** Shows two checkpoints of false heads in its turn, and endorses only the liars' ones. */
  FALSE_CHECKPOINTS(0),
  FAKE_TIME(0),
  /** Spends its allowance on junk, of which each seat sees a part. */
  FLOOD_PAGES(0),
  FLOOD_REQUESTS(0),
  FLOOD_CONNECTIONS(0),
  READ_SLOWLY(0),
  /**
   * With FAVOUR: repeats a true finding, and completes another copy's certificate for each seat.
   */
  DRIP(2),
  /** The same with claims that hold no lie, and twice a second, once their turn is long over. */
  SHORT_DRIP(0),
  /** The same, with masks that fill a vote. */
  LONG_DRIP(0),
  /** With either of those: pads its votes as far as a heartbeat allows. */
  PADDING(0),
  /** Saves votes, and shows them again under later rosters. */
  OLD_VOTES(0),
  /**
   * Joins accusations, and forks once it has been stale for a while, so that they lose its part.
   */
  DESERT(0),
  /** Forks, and with no weight left tells a time two hours on, and certifies a lie by itself. */
  WEIGHTLESS(0);

  /** It is played in one run of so many. With 0, only where a trick calls for it. */
  private final int odds;

  Move(int odds) {
    this.odds = odds;
  }

  static Set<Move> draw(RandomGenerator random) {
    Set<Move> moves = EnumSet.allOf(Move.class);
    moves.removeIf(move -> move.odds == 0 || random.nextInt(move.odds) != 0);
    return moves;
  }

  /** The moves that play a trick. */
  static List<Move> of(Trick trick) {
    return switch (trick) {
      case SMEAR -> List.of(SMEAR);
      case WHITEWASH -> List.of(WHITEWASH);
      case ECHO -> List.of(ECHO);
      case PILE_ON, LAST_MOMENT, MISDATE -> List.of(TOP_UP);
      case DROP_PAGES, HIDE_FROM_CELL, HIDE_DECISIONS -> List.of(WITHHOLD);
      case DELAY_PAGES, DAWDLE -> List.of(DAWDLE);
      case ECLIPSE -> List.of(ECLIPSE);
      case FORK -> List.of(FORKS);
      case FORK_UNSEALED -> List.of(FORKS, FALSE_CHECKPOINTS);
      case REWRITE_PAST -> List.of(REWRITE_PAST, FALSE_CHECKPOINTS);
      case SHOW_TO_ONE, LEAVE_UNTOLD -> List.of(HIDDEN_PAGES);
      case SKIP_PAGES -> List.of(HIDDEN_PAGES, SKIP_PAGES);
      case FALSE_NOTICES, LIE_IN_SNAPSHOTS -> List.of(FALSE_CLAIMS);
      case FALSE_QUORUMS -> List.of(FALSE_CLAIMS, SMEAR, WHITEWASH);
      case DRIP_CERTIFICATES -> List.of(FAVOUR, DRIP);
      case FORGE, FORGE_EXCERPTS, SPOIL_SEALS -> List.of(GARBLE);
      case REPLAY -> List.of(REPLAY);
      case STORE_NOTHING -> List.of(STORE_NOTHING);
      case LIE_ABOUT_TAILS -> List.of(LIE_ABOUT_ENDS, FALSE_CHECKPOINTS);
      case FAKE_TIME -> List.of(FAKE_TIME);
      case FAKE_HEARTBEATS -> List.of(WATERMARKS, LIE_ABOUT_ENDS);
      case FLOOD_PAGES, CROWD_CELL -> List.of(FLOOD_PAGES, FLOOD_REQUESTS, WITHHOLD);
      case FLOOD_PREFIXES -> List.of(FLOOD_PAGES);
      case FLOOD_REQUESTS -> List.of(FLOOD_REQUESTS);
      case FLOOD_CONNECTIONS -> List.of(FLOOD_CONNECTIONS);
      case READ_SLOWLY -> List.of(READ_SLOWLY);
      case SHORT_DRIP -> List.of(SHORT_DRIP);
      case VOTE_DRIP -> List.of(LONG_DRIP);
      case PAD_CERTIFICATES -> List.of(SHORT_DRIP, PADDING);
      case REPLAY_OLD_VOTES -> List.of(OLD_VOTES);
      case DESERT -> List.of(DESERT);
      case WEIGHTLESS -> List.of(WEIGHTLESS);
      case TWIN_GUESTS -> List.of();
    };
  }
}
