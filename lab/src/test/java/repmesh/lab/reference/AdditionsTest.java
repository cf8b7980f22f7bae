package repmesh.lab.reference;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.lab.reference.Additions.Addition;
import repmesh.lab.traffic.Event;
import repmesh.lab.traffic.Label;

class AdditionsTest {
  private static final List<Prefix> PREFIXES =
      List.of(
          Prefix.parse("198.51.0.0/16"),
          Prefix.parse("255.255.255.255/32"),
          Prefix.parse("ffff:ffff::/32"),
          Prefix.parse("2001:db8::1/128"),
          Prefix.parse("2001:db8::2/128"));

  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void whatIsAddedComesOutTheSameAndInOrderBatchAfterBatch() {
    var additions = new Additions();
    var plain = new ArrayList<Addition>();
    for (int batch = 0; batch < 3; batch++) {
      Event event = event();
      for (int i = 0; i < 20_000; i++) {
        event = random.nextBoolean() ? event : event();
        long millis = event.atMillis() + random.nextInt(2) * 3_000L;
        plain.add(new Addition(event, random.nextBoolean(), millis));
        additions.add(event, plain.getLast().isCertain(), millis);
      }

      var drained = new ArrayList<Addition>();
      Additions.replay(List.of(additions), drained::add);

      assertThat(drained).isEqualTo(plain);
    }
  }

  private Event event() {
    var entry =
        new Entry(
            Kind.values()[random.nextInt(Kind.values().length)],
            PREFIXES.get(random.nextInt(PREFIXES.size())),
            Category.values()[random.nextInt(Category.values().length)],
            random.nextInt(3) * 50);
    var label = new Label("tag-" + random.nextInt(3), Label.Truth.ATTACKER);
    return new Event(random.nextInt(2) * 2_000_000_000L, random.nextInt(2) * 59_999, entry, label);
  }
}
