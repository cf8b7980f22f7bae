package repmesh.node.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import repmesh.core.MeshCore;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.bytes.MalformedException;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.replication.Outcome;
import repmesh.node.fuzz.MemoryMesh.Said;

/**
 * Five honest nodes hear a liar, from their start on. None may throw, send what the others cannot
 * decode, brand an honest seat, or stop acknowledging. The input is a row of step, node and frame.
 */
final class PeerTarget implements Target {
  private static final int LIAR_STEPS = 24;

  /** Too weak to make a quorum with the liar's. */
  private static final Entry FAINT =
      new Entry(Kind.ATTACK, Prefix.parse("203.0.113.0/24"), Category.SCAN, 1);

  @Override
  public void take(byte[] input) {
    var mesh = new MemoryMesh(false);
    List<Said> script = script(input);
    var outcomes = new ArrayList<Outcome>();
    for (int step = 0; step < LIAR_STEPS; step++) {
      for (Said said : script) {
        if (said.step() == step) {
          mesh.deliver(FuzzSeats.LIAR, said.to(), said.frame());
        }
      }
      mesh.run(1);
    }
    MeshCore first = mesh.nodes.getFirst();
    first.post(List.of(FAINT), "key", outcomes::add);
    first.read(FuzzSeats.LIAR, 1, 10, false, _ -> {});
    mesh.run(8);
    assertThat(outcomes).containsExactly(new Outcome.Acknowledged(1, 1));
    for (MeshCore node : mesh.nodes) {
      assertThat(node.status().forked()).isSubsetOf(FuzzSeats.LIAR);
      assertThat(node.decisions().blocksAllowedOrNot()).isEmpty();
    }
  }

  /** For each kind of message, its first few; and all that the first node hears. */
  @Override
  public List<byte[]> seeds() {
    List<Said> traffic = MemoryMesh.honestTraffic();
    List<Said> toFirst = traffic.stream().filter(said -> said.to() == 0).toList();
    var seeds = new ArrayList<>(List.of(encode(toFirst)));
    for (byte[] frame : WireTarget.oneOfEach(traffic)) {
      seeds.add(encode(List.of(new Said(12, 0, frame))));
      seeds.add(
          encode(toFirst.stream().filter(said -> said.frame()[0] == frame[0]).limit(4).toList()));
    }
    return seeds;
  }

  private static byte[] encode(List<Said> script) {
    var out = new ByteWriter();
    for (Said said : script) {
      out.u8((int) said.step());
      out.u8(said.to());
      out.bytes(said.frame());
    }
    return out.toBytes();
  }

  private static List<Said> script(byte[] input) {
    var script = new ArrayList<Said>();
    try {
      for (var in = new ByteReader(input); in.remaining() > 0; ) {
        script.add(new Said(in.u8() % LIAR_STEPS, in.u8() % FuzzSeats.LIAR, in.bytes()));
      }
    } catch (MalformedException _) {
      // The script ends here.
    }
    return script;
  }
}
