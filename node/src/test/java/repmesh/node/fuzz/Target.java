package repmesh.node.fuzz;

import java.io.IOException;
import java.util.List;

/** A decoder of untrusted bytes, as a fuzzer sees it. */
public interface Target {
  /** Throws only if the input has shown a bug. A proper refusal is none. */
  void take(byte[] input) throws IOException;

  /** Good inputs to start from. They are made by the encoders, so they follow the formats. */
  List<byte[]> seeds() throws IOException;
}
