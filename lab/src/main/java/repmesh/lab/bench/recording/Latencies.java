package repmesh.lab.bench.recording;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.PackedHistogram;

/** Waits in milliseconds, some of which may never end. Any thread may add to it. */
public final class Latencies {
  public static final long FOREVER = Integer.MAX_VALUE;

  /** Exact up to 32 s, and rounded up beyond. The concurrent packed kind can deadlock. */
  private final Histogram histogram = new PackedHistogram(FOREVER, 4);

  public synchronized void add(long millis) {
    histogram.recordValue(Math.clamp(millis, 0, FOREVER));
  }

  public synchronized void addAll(Latencies others) {
    histogram.add(others.histogram);
  }

  public long count() {
    return histogram.getTotalCount();
  }

  /** By nearest rank. Infinite for a wait that never ended, and not a number if there are none. */
  public double percentile(double percent) {
    if (count() == 0) {
      return Double.NaN;
    }
    long millis = histogram.getValueAtPercentile(percent);
    return millis >= FOREVER ? Double.POSITIVE_INFINITY : (double) millis;
  }

  @JsonValue
  public byte[] encode() {
    var buffer = ByteBuffer.allocate(histogram.getNeededByteBufferCapacity());
    int length = histogram.encodeIntoCompressedByteBuffer(buffer);
    return Arrays.copyOf(buffer.array(), length);
  }

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  public static Latencies decode(byte[] bytes) throws DataFormatException {
    var latencies = new Latencies();
    latencies.histogram.add(Histogram.decodeFromCompressedByteBuffer(ByteBuffer.wrap(bytes), 0));
    return latencies;
  }
}
