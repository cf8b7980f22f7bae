package repmesh.core.evidence;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BlockPoolTest {
  private static final int PER_SLAB = 14;

  private final BlockPool pool = new BlockPool(1 << 20);
  private final int[] blocks = IntStream.generate(pool::take).limit(3 * PER_SLAB).toArray();

  @Test
  void anEmptySlabIsGivenBackAndTheOthersKeepTheirBlocks() {
    Arrays.stream(blocks).forEach(block -> pool.putInt(block, 8, block));
    Arrays.stream(blocks, PER_SLAB, 2 * PER_SLAB).forEach(pool::free);

    pool.shrink();

    assertThat(pool.slab(blocks[PER_SLAB])).isEmpty();
    assertThat(existing()).hasSize(2 * PER_SLAB).allMatch(block -> pool.getInt(block, 8) == block);
    assertThat(IntStream.generate(pool::take).limit(PER_SLAB))
        .allMatch(block -> pool.getInt(block, 8) == 0);
    assertThat(existing().toArray()).isEqualTo(blocks);
  }

  @Test
  void theLowestSlabIsUsedFirst() {
    pool.free(blocks[0]);
    pool.free(blocks[2 * PER_SLAB]);

    assertThat(pool.take()).isEqualTo(blocks[0]);
    assertThat(pool.take()).isEqualTo(blocks[2 * PER_SLAB]);
  }

  private IntStream existing() {
    return IntStream.iterate(
        pool.after(BlockPool.NONE), block -> block != BlockPool.NONE, pool::after);
  }
}
