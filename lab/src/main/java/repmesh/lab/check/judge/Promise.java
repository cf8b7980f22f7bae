package repmesh.lab.check.judge;

import java.util.Locale;

/** What a history is held to. */
enum Promise {
  NOTHING_LOST("an acknowledged entry is never lost or altered"),
  THREE_COPIES("it is on 3 nodes by the time of the 200"),
  REPAIR("it is on 3 honest nodes in the end, and any node can fetch it"),
  NO_GAP("a log has no gap, and only whole requests that were taken"),
  ONCE("a request is logged once, however often it is retried"),
  NOT_BRANDED("no honest node is called forked or loses its credibility"),
  BLOCK_ARRIVES("a quorum's block is at every connected node within 10 s"),
  BLOCK_STAYS("only expiry or a quorum of clears lifts it"),
  BLOCK_ENDS("and they do"),
  NO_FALSE_BLOCK("nothing is blocked short of a quorum"),
  AGREEMENT("connected nodes never disagree on a block for 10 s"),
  GOES_STALE("a node cut off for 30 s marks every answer stale"),
  NO_STALE_CONFIRMATION("it publishes no confirmation"),
  LOCAL_DECISIONS("a node decides from its own sensor, cut off or not"),
  SILENT_WHILE_SYNCING(
      "a starting node gives no decision while syncing, and if cut off only its own, marked stale"),
  CATCHES_UP("a node that says fresh again holds every block it missed"),
  REGAINS_CREDIBILITY("a restarted or wiped node knows whom not to believe"),
  RETURNS("a node is fresh 10 s after a cut, and writes again, with no operator"),
  AVAILABLE("99% of the rest are acknowledged again within 3 s of an outage");

  private final String words;

  Promise(String words) {
    this.words = words;
  }

  String words() {
    return words;
  }

  String key() {
    return name().toLowerCase(Locale.ROOT);
  }
}
