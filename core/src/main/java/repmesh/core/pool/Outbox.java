package repmesh.core.pool;

import static repmesh.core.evidence.Stance.NEVER;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import repmesh.core.evidence.Stance;
import repmesh.core.log.Notice;
import repmesh.core.log.Prefix;
import repmesh.core.table.Salt;
import repmesh.core.table.Salted;
import repmesh.core.table.SaltedMap;

/** This node's notices on their way: waiting for their turn, ready, and taken for a page. */
final class Outbox {
  /** A notice that was taken and has not come back in a sealed page by then was lost. */
  static final long RESEND_MILLIS = 5_000;

  private final Map<Topic, Long> turns;
  private final Map<Topic, Notice> ready;
  private final Map<Topic, Taken> taken;

  /** A node has at most one notice of each topic on its way, so the docket bounds them. */
  record Topic(Prefix prefix, Stance stance, boolean second) implements Salted {
    @Override
    public long hash(Salt salt) {
      return salt.mix(prefix.hash(salt), 2L * stance.ordinal() + (second ? 1 : 0));
    }
  }

  private record Taken(long quorumMillis, long atMillis) {}

  Outbox(Salt salt) {
    turns = new SaltedMap<>(salt);
    ready = new SaltedMap<>(salt);
    taken = new SaltedMap<>(salt);
  }

  /**
   * Readies a notice once it has been wanted for {@code waitMillis}, as given when it first was.
   *
   * @return when to ask again
   */
  long want(Topic topic, long quorumMillis, long waitMillis, long nowMillis) {
    long turnMillis = turns.computeIfAbsent(topic, _ -> nowMillis + waitMillis);
    if (waitMillis > 0 && nowMillis < turnMillis) {
      return turnMillis;
    }
    Taken last = taken.get(topic);
    if (quorumMillis > (last == null ? NEVER : last.quorumMillis)) {
      boolean attack = topic.stance == Stance.ATTACK;
      ready.put(topic, new Notice(topic.prefix, attack, topic.second, quorumMillis));
    }
    return nowMillis + RESEND_MILLIS;
  }

  void withdraw(Topic topic) {
    if (turns.remove(topic) != null) {
      ready.remove(topic);
    }
  }

  boolean hasReady() {
    return !ready.isEmpty();
  }

  List<Notice> take(int max, long nowMillis) {
    var notices = new ArrayList<Notice>();
    for (var entries = ready.entrySet().iterator(); entries.hasNext() && notices.size() < max; ) {
      var entry = entries.next();
      notices.add(entry.getValue());
      taken.remove(entry.getKey());
      taken.put(entry.getKey(), new Taken(entry.getValue().quorumMillis(), nowMillis));
      entries.remove();
    }
    return notices;
  }

  void tick(long nowMillis) {
    var oldest = taken.values().iterator();
    while (oldest.hasNext() && oldest.next().atMillis + RESEND_MILLIS <= nowMillis) {
      oldest.remove();
    }
  }
}
