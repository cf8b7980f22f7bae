package repmesh.core.time;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.host.SideRecord;
import repmesh.core.testing.MemoryFolder;

class SavedTimeTest {
  @Test
  void anOutageOfThreeNumbersIsReadAsASingleOne() {
    assertThat(outageIn(900_000, 600_000, 540_000))
        .isEqualTo(new Outage(900_000, 600_000, 540_000, 900_000, 0));
    assertThat(outageIn(0, 0, 0)).isEqualTo(Outage.NONE);
  }

  private static Outage outageIn(long... numbers) {
    SideRecord file = new MemoryFolder(Runnable::run).sideRecord("time");
    LongStream all = LongStream.concat(LongStream.of(950_000, 960_000, 1), LongStream.of(numbers));
    file.save(ByteWriter.encode(out -> all.forEach(out::number)), () -> {});
    return new SavedTime(file).outage();
  }
}
