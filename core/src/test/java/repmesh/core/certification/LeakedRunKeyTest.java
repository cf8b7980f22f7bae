package repmesh.core.certification;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import repmesh.core.gossip.RelayFrames;
import repmesh.core.host.Signatures;
import repmesh.core.host.Timing;
import repmesh.core.log.Head;
import repmesh.core.log.Heartbeat;
import repmesh.core.log.Sections;
import repmesh.core.log.entry.Kind;
import repmesh.core.testing.TestMesh;
import repmesh.testing.KnownBug;

class LeakedRunKeyTest {
  @Test
  @KnownBug("run-key-never-expires")
  void aRunKeySignsNothingOnceItsSeatHasWrittenUnderTheNext() {
    var story = new Story(7, 1);
    TestMesh mesh = story.mesh;
    Signatures own = mesh.node(0).signatures();
    Signatures leaked =
        own.withRunKey(own.signer().newRunSigner(new SplittableRandom(1)), own.signer().key());
    mesh.node(0).kill();
    mesh.node(0).start();
    story.awaitReady();
    story.say(Kind.ATTACK, Story.TARGET, 0, 1);
    mesh.node(0).kill();
    mesh.run(2 * Timing.PROMISE_MILLIS);

    Heartbeat forged = Heartbeat.sign(leaked, 0, mesh.nowMillis(), Head.NONE, Sections.NONE);
    mesh.inject(6, 1, RelayFrames.of(forged));
    mesh.run(Timing.TICK_MILLIS);

    assertThat(mesh.node(1).core().silenceMillis(0)).isGreaterThan(Timing.PROMISE_MILLIS);
  }
}
