package repmesh.core.decision;

import java.util.ArrayList;
import java.util.List;
import repmesh.core.log.Entry;
import repmesh.core.log.Kind;
import repmesh.core.log.News;
import repmesh.core.log.Prefix;

/** What a node blocks by itself, on the word of its own sensor. */
public final class LocalDecisions {
  private final long lifeMillis;
  private final StateView states;

  LocalDecisions(long lifeMillis, StateView states) {
    this.lifeMillis = lifeMillis;
    this.states = states;
  }

  /** An entry as soon as it is posted. A retry gives the time of the first try. */
  public void sense(Entry entry, long postedMillis, long nowMillis) {
    if (entry.kind() == Kind.ATTACK) {
      states.posted(entry.prefix(), entry.confidence(), postedMillis, nowMillis + lifeMillis);
    }
  }

  /** What was sensed as of then is older, and is in the log. */
  public void retract(Entry entry, long postedMillis) {
    states.retract(entry.prefix(), postedMillis);
  }

  /** Moves what was sensed, when the node's time is moved by so much. */
  public void redate(long byMillis) {
    states.redate(byMillis);
  }

  /** Less the allowlist. */
  public List<Block> blocks(long nowMillis) {
    var blocks = new ArrayList<Block>();
    states.forEachLocal(whole -> {
      if (nowMillis < whole.untilMillis()) {
        for (Prefix piece : states.allowlist().subtractFrom(whole.prefix())) {
          blocks.add(new Block(piece, whole.sinceMillis(), whole.untilMillis()));
        }
      }
    });
    return blocks;
  }

  /** A verdict of this node's own log, told or not. */
  public void logged(News.Item item, long stampMillis, long nowMillis) {
    if (item.kind() == Kind.ATTACK && stampMillis + lifeMillis > nowMillis) {
      states.logged(item.prefix(), item.confidence(), stampMillis, stampMillis + lifeMillis);
    }
  }
}
