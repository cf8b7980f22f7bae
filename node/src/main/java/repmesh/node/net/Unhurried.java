package repmesh.node.net;

/**
 * A task for the {@link CoreThread} that can wait for its next beat. Any other ends its rest, since
 * a caller that goes step by step would wait a beat for each.
 */
@FunctionalInterface
public interface Unhurried extends Runnable {}
