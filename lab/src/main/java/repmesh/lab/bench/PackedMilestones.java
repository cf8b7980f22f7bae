package repmesh.lab.bench;

import java.util.ArrayList;
import repmesh.lab.bench.recording.TimeSpent;
import repmesh.lab.bench.recording.TimeSpent.Passed;

/** The times of the sampled blocks, each as its distance from the node's step before. */
final class PackedMilestones {
  private static final int[][] NONE = new int[0][];

  private PackedMilestones() {}

  /** Returns the same without those times. */
  static TimeSpent put(Columns columns, TimeSpent whole) {
    var bare = new ArrayList<Passed>();
    for (Passed block : whole.blocks()) {
      int[][] steps = block.steps();
      for (int step = 0; step < steps.length; step++) {
        for (int node = 0; node < steps[step].length; node++) {
          columns.out("step" + step).addNear(guess(steps, step, node), steps[step][node]);
        }
      }
      columns.out("sizes").add(block.verdicts().length);
      for (int[] verdict : block.verdicts()) {
        for (int step = 0; step < verdict.length; step++) {
          columns.out("verdict" + step).add(verdict[step]);
        }
      }
      bare.add(new Passed(block.prefix(), block.fromMillis(), NONE, NONE));
    }
    return whole.with(bare);
  }

  static TimeSpent take(Columns columns, TimeSpent bare) {
    var blocks = new ArrayList<Passed>();
    for (Passed block : bare.blocks()) {
      var steps = new int[TimeSpent.READ + 1][bare.nodes().size()];
      for (int step = 0; step < steps.length; step++) {
        for (int node = 0; node < steps[step].length; node++) {
          steps[step][node] = (int) columns.in("step" + step).nextNear(guess(steps, step, node));
        }
      }
      var verdicts = new int[(int) columns.in("sizes").next()][1 + TimeSpent.OF_AUTHOR.size()];
      for (int[] verdict : verdicts) {
        for (int step = 0; step < verdict.length; step++) {
          verdict[step] = (int) columns.in("verdict" + step).next();
        }
      }
      blocks.add(new Passed(block.prefix(), block.fromMillis(), steps, verdicts));
    }
    return bare.with(blocks);
  }

  private static int guess(int[][] steps, int step, int node) {
    if (step > 0) {
      return steps[step - 1][node];
    }
    return node > 0 ? steps[0][node - 1] : 0;
  }
}
