package repmesh.core.trust;

/** How many of the peers that were asked for their weights can be liars, or a minority. */
public record SampleBounds(int liarsAtMost, int liarsOfAnyWeightAtMost, int minorityAtMost) {}
