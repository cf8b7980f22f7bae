package repmesh.core.host;

import java.util.random.RandomGenerator;
import repmesh.core.roster.Signer;
import repmesh.core.roster.Verifier;

/** The machine, as the core sees it. {@code random} must be unguessable on a real one. */
public record Host(
    Clock clock,
    Links links,
    Disk disk,
    BesideKey besideKey,
    Signer signer,
    Verifier verifier,
    RandomGenerator random) {}
