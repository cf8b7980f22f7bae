package repmesh.node.enforce.device;

import java.util.ArrayList;
import java.util.List;
import repmesh.node.config.Limiting;

/**
 * Rate-limits the packets that are sent to its chain, with no connection tracking. SYNs, the rest
 * of TCP and all other packets are metered apart, so forged SYNs or datagrams cannot starve the
 * real owner's open connections. So are first tries and repeats, so a client that repeats its SYN
 * gets past a scan.
 */
final class NftMeters {
  /** Of each set. A rule whose set is full drops nothing. */
  private static final int SIZE = 262_144;

  private static final String SYN = "tcp flags & (syn | ack) == syn";
  private static final String SEGMENT = "tcp flags & (syn | ack) != syn";
  private static final String DATAGRAM = "meta l4proto != 6";

  static final String CHAIN = "limited";

  private final List<String> declarations = new ArrayList<>();
  private final List<String> matches = new ArrayList<>();

  /**
   * Each /24 or /48 has a bucket, whatever the length that is limited. The allowlist can cut one
   * prefix into 80 lengths, and meters for each would not fit in a transaction.
   */
  NftMeters(Limiting rates) {
    addFamily(new NftSet(false, 24, false), rates);
    addFamily(new NftSet(true, 48, false), rates);
  }

  /** The commands that lay out the chain, whose rules end in {@code verdict}. */
  List<String> script(String table, String verdict) {
    var script = new ArrayList<String>();
    script.add("add chain %s %s".formatted(table, CHAIN));
    script.add("flush chain %s %s".formatted(table, CHAIN));
    declarations.forEach(set -> script.add("add set %s %s".formatted(table, set)));
    matches.forEach(
        match -> script.add("add rule %s %s %s%s".formatted(table, CHAIN, match, verdict)));
    return script;
  }

  int ruleCount() {
    return matches.size();
  }

  private void addFamily(NftSet unit, Limiting rates) {
    String ends = unit.v6() ? "ip6 saddr . ip6 daddr" : "ip saddr . ip daddr";
    String types = "type " + unit.type() + " . " + unit.type();
    // A flood soon uses a source port again, but with another sequence number.
    // Both ports are one field, since nft 1.0.6 aborts as it lists a key of five.
    String syn = ends + " . @th,0,32 . tcp sequence";
    String tried = declare(unit, "seen_syns", "typeof " + syn, 8);
    String known = declare(unit, "known", types, 60);
    int syns = Math.max(Limiting.MOST_SYNS_PER_SECOND, 2 * rates.connections());
    int first = Limiting.FIRST_TRIES_PER_MINUTE;
    int burst = rates.connections() * Limiting.CONNECTION_BURST_SECONDS;
    String isRepeat = "%s %s == @%s".formatted(SYN, syn, tried);

    meter(unit, "segments", SEGMENT, rates.segments(), "second", rates.segments());
    meter(unit, "syns", SYN, syns, "second", syns);
    meter(unit, "repeats", isRepeat, rates.connections(), "second", burst);
    meter(unit, "first_syns", SYN + isNew(syn, tried), first, "minute", first);
    meter(unit, "datagrams", DATAGRAM, rates.datagrams(), "second", rates.datagrams());
    meter(unit, "first_datagrams", DATAGRAM + isNew(ends, known), first, "minute", first);
  }

  private static String isNew(String key, String seen) {
    return " %s != @%s add @%s { %s }".formatted(key, seen, seen, key);
  }

  private void meter(NftSet unit, String name, String packets, int rate, String per, int burst) {
    // A bucket keeps the rate that it was made with, so another rate needs another set.
    String buckets = declare(unit, name + "_" + rate, "type " + unit.type(), 60);
    matches.add(
        "%s update @%s { %s limit rate over %d/%s burst %d packets }"
            .formatted(packets, buckets, unit.source(), rate, per, burst));
  }

  private String declare(NftSet unit, String purpose, String type, int timeoutSeconds) {
    String name = purpose + "_" + unit.name();
    declarations.add(
        "%s { %s; size %d; flags dynamic, timeout; timeout %ds; }"
            .formatted(name, type, SIZE, timeoutSeconds));
    return name;
  }
}
