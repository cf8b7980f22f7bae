package repmesh.node.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import repmesh.core.host.Shelf;

/** The obvious shelf, which the real ones are compared with. */
public final class PlainShelf implements Shelf {
  private final TreeMap<Integer, TreeMap<Long, byte[]>> logs = new TreeMap<>();

  @Override
  public void put(int reporter, long number, byte[] page) {
    log(reporter).put(number, page);
  }

  @Override
  public byte @Nullable [] get(int reporter, long number) {
    return log(reporter).get(number);
  }

  @Override
  public long highest(int reporter) {
    return log(reporter).isEmpty() ? 0 : log(reporter).lastKey();
  }

  @Override
  public long ceiling(int reporter, long from) {
    Long number = log(reporter).ceilingKey(from);
    return number == null ? 0 : number;
  }

  @Override
  public long firstMissing(int reporter, long from) {
    long number = from;
    while (log(reporter).containsKey(number)) {
      number++;
    }
    return number;
  }

  public long bytes() {
    return logs.values().stream()
        .flatMap(log -> log.values().stream())
        .mapToLong(page -> page.length)
        .sum();
  }

  NavigableMap<Long, byte[]> log(int reporter) {
    return logs.computeIfAbsent(reporter, _ -> new TreeMap<>());
  }

  void assertSameAt(Shelf real, int reporter, long number) {
    String where = "reporter " + reporter + ", page " + number;
    assertThat(real.get(reporter, number)).as(where).isEqualTo(get(reporter, number));
    assertThat(real.highest(reporter)).as(where).isEqualTo(highest(reporter));
    assertThat(real.ceiling(reporter, number)).as(where).isEqualTo(ceiling(reporter, number));
    assertThat(real.firstMissing(reporter, number))
        .as(where)
        .isEqualTo(firstMissing(reporter, number));
  }

  void assertSame(Shelf real) {
    logs.forEach((reporter, pages) -> {
      pages.forEach((number, page) -> assertThat(real.get(reporter, number)).isEqualTo(page));
      assertSameAt(real, reporter, 1);
      for (long number : pages.keySet()) {
        assertSameAt(real, reporter, number + 1);
      }
    });
  }
}
