package repmesh.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static repmesh.cli.Mesh.addresses;
import static repmesh.cli.Mesh.prefixes;
import static repmesh.cli.Run.repmesh;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import repmesh.lab.cluster.Api;
import repmesh.lab.cluster.Cluster;
import repmesh.lab.cluster.Layout;
import repmesh.lab.cluster.Member;

/** A node that cannot start says why, and harms nothing. */
class BadStartIT {
  @RegisterExtension static final Mesh MESH = new Mesh(Layout.uneven(3, 1));

  @Test
  void aPortInUseIsNamed() throws IOException {
    Member member = MESH.cluster().member("sensor-1");
    Api node = new Api(member);
    node.attack(addresses(1, 3), 0.1);
    MESH.faults().kill(List.of(member.name()));
    try (var squatter = new ServerSocket()) {
      squatter.bind(new InetSocketAddress(member.address(), member.api().getPort()));
      repmesh("cluster", "start", MESH.cluster().dir(), member.name())
          .failsWith(1, "sensor-1 exited with status 1", member.api().getAuthority(), "in use");
    }
    MESH.restart(List.of(node));
    assertThat(prefixes(node.log(node.id(), false))).isEqualTo(addresses(1, 3));
  }

  @Test
  void aDataFolderInUseIsNamedAndItsOwnerCarriesOn() throws IOException {
    Path twin = editedConfig(config().replace(":7300", ":7301").replace(":7400", ":7401"));
    repmesh("node", "--config", twin).failsWith(1, "sensor-0/data", "another process");
    assertThat(MESH.node(0).attack(addresses(2, 1), 0.1).firstSeq()).isEqualTo(1);
  }

  @Test
  void anUnknownKeyOrABadValueIsNamed() throws IOException {
    repmesh("node", "--config", editedConfig(config() + "treshold = 0.3\n"))
        .failsWith(1, "treshold");
    repmesh("node", "--config", editedConfig(config() + "allowlist = ['10.0.0.1/8']\n"))
        .failsWith(1, "allowlist");
  }

  @Test
  void aClusterWhoseNodesCannotStartQuotesThemAndLeavesNothing(@TempDir Path dir) {
    Layout doomed = Layout.uneven(3, 1).withJvmFlags(List.of("-XX:+NoSuchFlag"));
    assertThatThrownBy(() -> Cluster.up(dir, doomed)).hasMessageContaining("NoSuchFlag");
    assertThat(dir).isEmptyDirectory();
  }

  private static String config() throws IOException {
    return Files.readString(MESH.cluster().folder().config("sensor-0"));
  }

  private static Path editedConfig(String toml) throws IOException {
    return Files.writeString(
        MESH.cluster().folder().config("sensor-0").resolveSibling("edited.toml"), toml);
  }
}
