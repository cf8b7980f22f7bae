package repmesh.lab.sim.world;

import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.Hash;
import repmesh.core.roster.Key;
import repmesh.core.roster.RunKey;
import repmesh.core.roster.Verifier;

/** Charges a machine's CPU for each signature that it checks. */
record MeteredVerifier(Verifier verifier, SimulatedCpu cpu) implements Verifier {
  @Override
  public boolean verify(Key key, byte[] message, byte[] signature) {
    cpu.charge(SimulatedCpu.SIGNATURE_NANOS);
    return verifier.verify(key, message, signature);
  }

  @Override
  public @Nullable Opened open(Key owner, Hash mesh, RunKey key, byte[] signature) {
    cpu.charge(SimulatedCpu.SIGNATURE_NANOS);
    return verifier.open(owner, mesh, key, signature);
  }
}
