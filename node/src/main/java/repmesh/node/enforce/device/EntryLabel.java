package repmesh.node.enforce.device;

import org.jspecify.annotations.Nullable;
import repmesh.core.decision.state.State;
import repmesh.core.log.entry.Category;

/** Why a device holds an entry: the strongest decision around it, and that one's category. */
public record EntryLabel(State state, @Nullable Category category) {}
