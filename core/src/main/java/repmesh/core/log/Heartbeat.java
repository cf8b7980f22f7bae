package repmesh.core.log;

import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.host.Signatures;
import repmesh.core.roster.Reporter;

/** What a node signs, with each page and between pages: its log's head, the time, and its vote. */
public record Heartbeat(SignedHead signed, Sections sections) {
  public static Heartbeat sign(
      Signatures signatures, int reporter, long stampMillis, Head head, Sections sections) {
    return new Heartbeat(
        SignedHead.sign(signatures, reporter, stampMillis, head, sections.hash()), sections);
  }

  public int reporter() {
    return signed.reporter();
  }

  public long stampMillis() {
    return signed.stampMillis();
  }

  public Head head() {
    return signed.head();
  }

  public static Heartbeat read(ByteReader in, SectionsRun run) {
    Sections sections = run.read(in);
    return new Heartbeat(
        SignedHead.readSignature(
            in, Reporter.readNumber(in), in.number(), Head.read(in), sections.hash()),
        sections);
  }

  public void write(ByteWriter out, SectionsRun run) {
    run.write(sections, out);
    out.number(reporter());
    out.number(stampMillis());
    head().write(out);
    signed.writeSignature(out);
  }
}
