package repmesh.sensor.listen;

import org.jspecify.annotations.Nullable;

/**
 * Tells which run of which process sent a datagram, since templates and rates hold only for that.
 * As in RFC 7011, section 8.4, each source port is a process of its own.
 */
final class ExporterRuns {
  private static final long ANY_PORT = -1;

  /** No datagram is overtaken by one that was sent so much later. */
  private static final int LONGEST_DELAY_MILLIS = 10_000;

  /** Nor by so many of IPFIX's records. */
  private static final int MOST_OVERTAKING = 1 << 10;

  /** A domain's last datagram. */
  private record Last(
      Scope sender, long run, int sequence, int next, @Nullable Integer uptimeMillis) {}

  private final ScopeTable<Long> runs = new ScopeTable<>();
  private final ScopeTable<Last> lasts = new ScopeTable<>();
  private long count;

  /** Takes a domain at its source port, and gives it in its run. */
  Scope find(Scope sender, int sequence, @Nullable Integer uptimeMillis) {
    Long known = runs.get(sender.inAllDomains());
    if (known != null && !hasRestarted(lasts.get(sender), known, sequence, uptimeMillis)) {
      return sender.inRun(known);
    }
    Last elsewhere = known == null ? lasts.get(sender.inRun(ANY_PORT)) : null;
    long run = ++count;
    // A NAT may move a process to another port. Its sequence then goes on.
    if (elsewhere != null && elsewhere.next == sequence) {
      runs.remove(elsewhere.sender.inAllDomains());
      run = elsewhere.run;
    }
    runs.put(sender.inAllDomains(), run);
    return sender.inRun(run);
  }

  /** {@code next} is the sequence number that should follow this datagram's. */
  void heard(Scope sender, long run, int sequence, int next, @Nullable Integer uptimeMillis) {
    var last = new Last(sender, run, sequence, next, uptimeMillis);
    lasts.put(sender, last);
    // Any process may begin at these.
    if (next != 0 && next != 1) {
      lasts.put(sender.inRun(ANY_PORT), last);
    }
  }

  private static boolean hasRestarted(
      @Nullable Last last, long run, int sequence, @Nullable Integer uptimeMillis) {
    if (last == null || last.run != run) {
      return false;
    }
    if (uptimeMillis == null || last.uptimeMillis == null) {
      // IPFIX has no uptime, but its count of records falls back towards zero.
      return sequence != last.next
          && 2 * Integer.toUnsignedLong(sequence) < Integer.toUnsignedLong(last.sequence)
          && (sequence == 0 || Math.abs(last.sequence - sequence) > MOST_OVERTAKING);
    }
    return Integer.compareUnsigned(uptimeMillis, last.uptimeMillis) < 0
        && Math.abs(uptimeMillis - last.uptimeMillis) > LONGEST_DELAY_MILLIS
        && Integer.compareUnsigned(sequence, last.next) < 0;
  }
}
