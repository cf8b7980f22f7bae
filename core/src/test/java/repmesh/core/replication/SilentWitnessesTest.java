package repmesh.core.replication;

import java.util.Comparator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import repmesh.core.roster.Cells;
import repmesh.core.testing.TestMesh;

class SilentWitnessesTest {
  @Test
  void asManySilentWitnessesAsCanBeLiarsDoNotStopARebootedAuthor() {
    TestMesh mesh = TestMesh.ready(40, 1);
    Cells cells = mesh.node(0).core().directory().cells();
    IntStream.range(0, cells.count())
        .boxed()
        .filter(cell -> !cells.members(cell).contains(0))
        .sorted(Comparator.comparingInt(cell -> -cells.members(cell).size()))
        .limit(mesh.founders().roster().liarsAtMost())
        .forEach(cell -> mesh.node(cells.witness(cell, 0)).kill());

    mesh.node(0).cutPower();
    mesh.node(0).start();

    Writes.awaitWritable(mesh, 0);
  }
}
