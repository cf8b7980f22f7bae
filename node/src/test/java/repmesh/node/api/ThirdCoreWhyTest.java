package repmesh.node.api;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.roster.Roster;
import repmesh.core.roster.Signer;
import repmesh.mesh.host.Signatures;
import repmesh.mesh.log.Page;
import repmesh.mesh.log.SignedHead;
import repmesh.node.crypto.Ed25519;
import tools.jackson.databind.JsonNode;

/** The same answers, proofs and lies on the third core. */
final class ThirdCoreWhyTest extends WhyTest {
  @Override
  int core() {
    return 3;
  }

  @Override
  byte[] signedBy(Signer forger, Roster roster, byte[] genuine) {
    Page page = ByteReader.decode(genuine, Page::read);
    var signatures = new Signatures(roster.meshId(), forger, Ed25519.verifier());
    SignedHead forged =
        SignedHead.sign(
            signatures,
            page.reporter(),
            page.stampMillis(),
            page.head(),
            page.signed().sectionsHash());
    return ByteWriter.encode(new Page(page.header(), page.content(), forged)::write);
  }

  @Test
  void aBlockIsSaidToBeCertified() {
    JsonNode why = why("198.51.100.7").json();

    assertThat(why.required("certified").asBoolean()).isTrue();
    assertThat(why.get("summary").asString()).endsWith("The block is certified.");
    assertThat(why("192.0.2.1").json().has("certified")).isFalse();
  }
}
