package repmesh.node.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import repmesh.node.http.RawClient.Reply;

final class UnknownEndTest {
  @Test
  void aReadThatFindsNoEndGivesTheProvedEntriesInItsRefusal(@TempDir Path folder)
      throws IOException {
    try (SmallMesh mesh = new SmallMesh(folder, 3)) {
      mesh.startAll();
      mesh.say("attack", SmallMesh.prefixes(1, 2), 0);
      mesh.stop(0);
      mesh.stop(2);

      Reply reply = mesh.client(1).get("/v1/logs/" + mesh.id(0));

      assertThat(reply.status()).isEqualTo(503);
      assertThat(reply.json().required("proved_through").asLong()).isEqualTo(2);
      assertThat(reply.json().required("proved").findValuesAsString("prefix"))
          .isEqualTo(SmallMesh.prefixes(1, 2));
    }
  }
}
