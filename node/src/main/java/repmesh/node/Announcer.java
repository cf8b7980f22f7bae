package repmesh.node;

import java.util.Locale;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import repmesh.core.MeshNode;
import repmesh.core.log.Prefix;
import repmesh.core.pool.State;
import repmesh.core.sync.Condition;
import repmesh.node.api.Events;

/**
 * Passes what the core decides to the API's clients, and what an operator should know to the log.
 */
record Announcer(Events events) implements MeshNode.Listener {
  private static final Logger LOG = LoggerFactory.getLogger(Announcer.class);

  @Override
  public void changed(Prefix prefix, State from, State to) {
    events.changed(prefix, from, to);
  }

  @Override
  public void conditionChanged(Condition condition) {
    events.conditionChanged(condition);
    LOG.info("the node is {}", condition.name().toLowerCase(Locale.ROOT));
  }

  @Override
  public void warn(String message) {
    LOG.warn(message);
  }
}
