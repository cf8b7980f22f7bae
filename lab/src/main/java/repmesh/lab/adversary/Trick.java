package repmesh.lab.adversary;

import java.util.Locale;

/** What a hostile peer can do. It may play several at once. */
public enum Trick {
  /** Accuses innocent prefixes, and confirms its friends' accusations. */
  SMEAR,
  /** Clears every prefix that it hears accused, and confirms it benign. */
  WHITEWASH,
  /** Joins every accusation, so that near misses end up at the threshold. */
  PILE_ON,
  /** Repeats every confirmation that it hears, so that one honest voice sounds like a quorum. */
  ECHO,
  DROP_PAGES,
  DELAY_PAGES,
  /** Hands out true pages with the seals that a later one stands in for spoiled. */
  SPOIL_SEALS,
  /** Holds back all that it sends, by a little less than some likely timeout. */
  DAWDLE,
  /** Answers the victim's probes, and tells it nothing. */
  ECLIPSE,
  /** Shows votes to some, and another branch of its log to the rest. */
  FORK,
  /** Forks at a page whose seal it never shows, so that only later seals vouch for it. */
  FORK_UNSEALED,
  /** Seals its past again, and offers that to its witnesses or to those who read its log. */
  REWRITE_PAST,
  SHOW_TO_ONE,
  /** Shows votes to the victim just before they are too old to be passed on. */
  LAST_MOMENT,
  /** Shows the victim votes on a page far beyond the end of its log. */
  SKIP_PAGES,
  /** Tells of quorums that never were. */
  FALSE_NOTICES,
  /** Smears and clears, and calls and seconds those votes as quorums, at times backdated. */
  FALSE_QUORUMS,
  /** Completes old certificates bit by bit, and otherwise for each seat. */
  DRIP_CERTIFICATES,
  /** Gives one place for a guest to two keys. */
  TWIN_GUESTS,
  /** Sends pages, proofs and rosters in others' names. */
  FORGE,
  /** Passes on accusations of an innocent prefix that other seats never made. */
  FORGE_EXCERPTS,
  /** Logs accusations with the victim alone, and leaves it to the victim to tell them. */
  LEAVE_UNTOLD,
  REPLAY,
  /** Gives receipts for pages that it does not store. */
  STORE_NOTHING,
  LIE_ABOUT_TAILS,
  LIE_IN_SNAPSHOTS,
  /** Says that it is current, and attests only the quorums that have been overtaken. */
  HIDE_DECISIONS,
  /** Stamps votes in the past or the future. */
  MISDATE,
  FAKE_TIME,
  /** Claims heads that no log has, answers probes never sent, and lies about where its log ends. */
  FAKE_HEARTBEATS,
  /** Keeps from its cellmates what it accuses. */
  HIDE_FROM_CELL,
  /**
   * Tells cellmates of accusations that it never logs, and asks for all of theirs again and again.
   */
  CROWD_CELL,
  READ_SLOWLY,
  FLOOD_PAGES,
  FLOOD_PREFIXES,
  FLOOD_REQUESTS,
  FLOOD_CONNECTIONS,
  /** Gives each seat a certificate for another finding of one old claim, twice a second. */
  SHORT_DRIP,
  /** The same, with masks that fill a vote. */
  VOTE_DRIP,
  /** The same, with heartbeats of the largest size. */
  PAD_CERTIFICATES,
  /** Shows the votes of an earlier roster again. */
  REPLAY_OLD_VOTES,
  /** Joins accusations, and forks while too few seats are in touch to certify them. */
  DESERT,
  /**
   * Forks, and then tells a later time and certifies a lie. Over a fifth of the seats may play it.
   */
  WEIGHTLESS;

  /** As it is typed. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
