package repmesh.core.decision.state;

import java.util.List;
import org.jspecify.annotations.Nullable;
import repmesh.core.log.entry.Prefix;

/** Some of the blocks, and the prefix after which more may follow. */
public record BlockList(List<Block> blocks, @Nullable Prefix resumeAfter) {}
