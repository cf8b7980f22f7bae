package repmesh.sensor.detect;

import java.util.Set;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Prefix;
import repmesh.sensor.detect.Detection.Strength;
import repmesh.sensor.read.Flow;
import repmesh.sensor.read.Ports;

/** Finds prefixes that open many short sessions with services that ask for a password. */
final class Guesses {
  /** SSH and RDP, where a login comes after an exchange of keys. */
  private static final Set<Integer> ENCRYPTED = Set.of(22, 2222, 3389);

  /** A check of the banner sends less, in bytes of payload. */
  private static final int LEAST_PLAIN_BYTES = 20;

  private static final int LEAST_ENCRYPTED_BYTES = 300;

  /** IP and TCP with timestamps. A SYN has more options. */
  private static final int V4_HEADER_BYTES = 52;

  private static final int V6_HEADER_BYTES = 72;
  private static final int SYN_EXTRA_BYTES = 8;

  /** Typing at a prompt takes this many packets, however few its bytes. */
  private static final int DIALOGUE_PACKETS = 10;

  /** A session that does work sends more. */
  private static final int MOST_BYTES = 6_000;

  private static final int MOST_PACKETS = 50;
  private static final long LONGEST_MILLIS = 30_000;
  private static final int ALARM_GUESSES = 15;
  private static final int CONFIDENCE_PER_GUESS = 5;

  private final Recent<Prefix, Tries> suspects;
  private final int mostGuesses;
  private final Strength whenWeak;

  private Guesses(int mostConfidence, Strength whenWeak, Runnable overflowed) {
    this.mostGuesses = mostConfidence / CONFIDENCE_PER_GUESS;
    this.whenWeak = whenWeak;
    suspects = new Recent<>(Recent.PREFIXES, () -> new Tries(mostGuesses), overflowed);
  }

  static Guesses completed(Runnable overflowed) {
    return new Guesses(90, Strength.TRACE, overflowed);
  }

  /** Sessions of which only the source's half is known, and could be forged. */
  static Guesses claimed(Runnable overflowed) {
    return new Guesses(Detectors.MOST_FORGEABLE_CONFIDENCE, Strength.SPOOFABLE_TRACE, overflowed);
  }

  static boolean looksLikeOne(Flow flow) {
    return !flow.isSampled()
        && !flow.isEmpty()
        && flow.bytes() <= MOST_BYTES
        && flow.packets() <= MOST_PACKETS
        && flow.durationMillis() <= LONGEST_MILLIS
        && Ports.asksForPassword(flow.port())
        && mayHoldALogin(flow);
  }

  private static boolean mayHoldALogin(Flow flow) {
    int headerBytes = flow.destination().v6() ? V6_HEADER_BYTES : V4_HEADER_BYTES;
    long payloadBytes = flow.bytes() - flow.packets() * headerBytes - SYN_EXTRA_BYTES;
    return ENCRYPTED.contains(flow.port())
        ? payloadBytes >= LEAST_ENCRYPTED_BYTES
        : payloadBytes >= LEAST_PLAIN_BYTES || flow.packets() >= DIALOGUE_PACKETS;
  }

  Detection weigh(Prefix suspect, Flow flow, long sinceMillis) {
    Tries tries = suspects.use(suspect, flow.endedMillis(), sinceMillis);
    tries.add(0, flow.atMillis(), mostGuesses);
    int count = tries.countAt(flow.atMillis());
    Strength strength = count >= ALARM_GUESSES ? Strength.ALARM : whenWeak;
    return Detection.attack(
            suspect, Category.BRUTEFORCE, count * CONFIDENCE_PER_GUESS, strength, flow.atMillis())
        .countingFrom(tries.oldestMillisAt(flow.atMillis()));
  }
}
