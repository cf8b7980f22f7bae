package repmesh.node;

import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.Optional;
import repmesh.core.MeshCore;
import repmesh.core.host.KeyFolder;
import repmesh.core.host.Machine;
import repmesh.core.membership.SavedMembership;
import repmesh.core.migration.Migration;
import repmesh.core.roster.Directory;
import repmesh.core.roster.Key;
import repmesh.core.roster.RefusedException;
import repmesh.core.roster.Verifier;
import repmesh.node.config.Config;
import repmesh.node.config.ShadowFile;
import repmesh.node.crypto.X25519Tagging;
import repmesh.node.net.Network;
import repmesh.node.seam.Core;
import repmesh.node.seam.RunningRules;

/** Builds the core on a real machine, and checks beforehand what that would find. */
final class CoreStart {
  private CoreStart() {}

  static Core build(CoreParts parts, Tap tap) {
    Network network = parts.network();
    Credentials own = parts.own();
    Path keyFile = parts.config().keyFile();
    Key id = own.key().key();
    var keyFolder =
        new KeyFolder(
            parts.opener().apply(ShadowFile.ofTail(keyFile, id)),
            parts.opener().apply(ShadowFile.of(keyFile, id, "marks")),
            parts.opener().apply(ShadowFile.of(keyFile, id, "kept-pages")),
            parts.opener().apply(ShadowFile.of(keyFile, id, "request-keys")),
            parts.opener().apply(ShadowFile.of(keyFile, id, "roster")),
            parts.opener().apply(ShadowFile.of(keyFile, id, "time")),
            parts.opener().apply(ShadowFile.of(keyFile, id, "policy")),
            parts.historyBesideKey(),
            parts.historyBesideKey().segments(),
            new BootMarker(BootMarker.folder(), id, parts.thread()),
            BootMarker.ofTime(id, parts.thread()));
    var machine =
        new Machine(
            parts.clock(),
            network,
            parts.disk(),
            parts.disk().segments(),
            keyFolder,
            own.key(),
            parts.verifier(),
            new X25519Tagging(),
            new SecureRandom(),
            new ThreadWorker(),
            Runtime.getRuntime().maxMemory());
    var rules = new RunningRules(parts.config().rules(), parts.roster(), machine.heapBytes());
    var core =
        new MeshCore(
            tap.machine(machine, parts.thread()),
            rules.rules(),
            own.roster(),
            own.invitation(),
            parts.announcer());
    Optional.ofNullable(parts.config().enforcing().early()).ifPresent(core.decisions()::blockEarly);
    var enforcing = parts.config().enforcing();
    core.countCopies(enforcing.bytesPerBlock(), enforcing.bytesPerInheritedBlock());
    core.decisions().holdRepeatsFor(parts.config().enforcing().repeatHoldMillis());
    core.decisions().announceBeneathLocal(parts.announcer().enforcement()::changedBeneathLocal);
    core.pace().set(parts.config().pageGapMillis());
    tap.attach(core);
    return new Core(
        core,
        rules,
        () -> network.start(new TappedReceiver(core, tap), core::poll),
        parts.announcer().history()::allowed,
        tap::takes);
  }

  /** Throws if the tail cannot be read. Changes nothing. */
  static void checkTail(Path keyFile, Key id) {
    var _ = ShadowFile.ofTail(keyFile, id).read();
  }

  /** The members with which a start would begin. Changes nothing. */
  static Directory directoryAtStart(
      Config config, Credentials own, SavedMembership.Values values, Verifier verifier) {
    byte[] inForce = ShadowFile.of(config.keyFile(), own.key().key(), "roster").read();
    try {
      return new SavedMembership(
              Migration.preview(values::load, verifier)::load,
              inForce,
              verifier,
              own.roster(),
              own.invitation())
          .directory();
    } catch (RefusedException e) {
      throw Credentials.explain(e);
    }
  }

  private record TappedReceiver(MeshCore core, Tap tap) implements Network.Receiver {
    @Override
    public void linkUp(int peer) {
      core.linkUp(peer);
    }

    @Override
    public void linkDown(int peer) {
      core.linkDown(peer);
    }

    @Override
    public boolean admit(int peer, int frameBytes) {
      return core.admit(peer, frameBytes);
    }

    @Override
    public void receive(int peer, byte[] frame) {
      if (tap.lets(peer, frame)) {
        core.receive(peer, frame);
      }
    }
  }
}
