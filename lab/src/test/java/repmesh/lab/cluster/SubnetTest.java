package repmesh.lab.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SubnetTest {
  /** Were they only drawn at random, two of 300 would be alike in all but 1 run in 60,000. */
  @Test
  void noTwoClustersShareASubnetEvenWithAllTheirNodesDead(@TempDir Path dir) throws IOException {
    Path owner = Files.createDirectory(dir.resolve("owner"));
    try {
      assertThat(Stream.generate(() -> Subnet.claim(owner)).limit(300)).doesNotHaveDuplicates();
    } finally {
      Files.delete(owner);
      Subnet.dropDanglingClaims();
    }
  }

  @Test
  void neighbouringSubnetsShareNoAddress() {
    List<String> hosts =
        Stream.of(new Subnet(30), new Subnet(31), new Subnet(32))
            .flatMap(subnet -> IntStream.range(0, Subnet.CAPACITY).mapToObj(subnet::place))
            .map(Place::host)
            .toList();
    assertThat(hosts).doesNotHaveDuplicates().allMatch(host -> host.matches("127\\.[12]\\..*"));
  }
}
