package repmesh.core.certification;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.Hash;
import repmesh.core.testing.Attacks;
import repmesh.core.testing.TestMesh;

class CertificateCostTest {
  @Test
  void certificatesAreEncodedOnceForBothFolders() {
    var mesh = TestMesh.ready(4, 1);
    Attacks.block(mesh, 1);
    mesh.run(1_000);

    assertThat(mesh.node(0).data().load("certificates-0"))
        .isNotEmpty()
        .isSameAs(mesh.node(0).besideKey().load("certificates-0"));
  }

  @Test
  void claimsOfOneTurnAreInTheOrderOfTheirHashesBytes() {
    var random = new Random(1);
    for (int i = 0; i < 1_000; i++) {
      byte[] one = new byte[32];
      random.nextBytes(one);
      byte[] other = one.clone();
      other[random.nextInt(32)] = (byte) random.nextInt();
      other[random.nextInt(32)] = (byte) random.nextInt();

      assertThat(Integer.signum(idOf(one).compareTo(idOf(other))))
          .isEqualTo(Integer.signum(Arrays.compare(one, other)));
    }
  }

  private static ClaimId idOf(byte[] hash) {
    return new ClaimId(1, Hash.read(new ByteReader(hash)));
  }
}
