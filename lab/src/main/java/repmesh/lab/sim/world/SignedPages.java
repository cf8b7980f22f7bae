package repmesh.lab.sim.world;

import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.bytes.Hash;
import repmesh.core.host.Signatures;
import repmesh.core.log.Head;
import repmesh.core.log.Page;
import repmesh.core.log.PageHeader;
import repmesh.core.roster.Key;
import repmesh.core.roster.RunSigner;
import repmesh.core.roster.Signer;
import repmesh.core.wire.MessageType;

/**
 * Finds the pages that a core signs. It signs before it syncs, so a signature that dies in its
 * memory is nothing. One counts from when it is on a link or on the data disk.
 */
final class SignedPages implements Signer {
  private static final String HEARTBEAT = "repmesh/2/" + Signatures.Use.HEARTBEAT;

  private final World world;
  private final SimulatedMachine machine;
  private final Signer key;

  /** For each head that was signed and has not got out, whether the node was fresh at first. */
  private final Map<Head, Boolean> unseen = new HashMap<>();

  private final Map<Head, PageHeader> seen = new LinkedHashMap<>();
  private long highest;

  SignedPages(World world, SimulatedMachine machine, Signer key) {
    this.world = world;
    this.machine = machine;
    this.key = key;
  }

  @Override
  public Key key() {
    return key.key();
  }

  @Override
  public RunSigner newRunSigner(RandomGenerator random) {
    return new SimulatedRunSigner(this, random);
  }

  @Override
  public byte[] sign(byte[] message) {
    byte[] use = ByteWriter.encode(out -> out.text(HEARTBEAT));
    if (Arrays.mismatch(use, message) == use.length) {
      var in = new ByteReader(message);
      in.skip(use.length);
      var _ = List.of(Hash.read(in), in.number(), in.number());
      Head head = Head.read(in);
      highest = Math.max(highest, head.number());
      if (head.number() > 0
          && !seen.containsKey(head)
          && unseen.putIfAbsent(head, machine.saysFresh()) == null) {
        machine.countSeal();
      }
    }
    machine.cpu().charge(SimulatedCpu.SIGNATURE_NANOS);
    return key.sign(message);
  }

  void sent(byte[] frame) {
    if (!unseen.isEmpty() && machine.isHonest() && MessageType.of(frame) == MessageType.STORE) {
      var in = new ByteReader(frame);
      in.skip(1);
      gotOut(Page.read(in));
    }
  }

  void gotOut(Page page) {
    Boolean wasFresh = unseen.remove(page.head());
    if (wasFresh != null) {
      seen.put(page.head(), page.header());
      world.tell(watcher -> watcher.signed(machine, PagePlace.of(page), wasFresh));
    }
  }

  List<PageHeader> headers() {
    return List.copyOf(seen.values());
  }

  long highest() {
    return highest;
  }
}
