package repmesh.core.replication.finality;

import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.log.Head;

/**
 * A seat's word that it had a page on its line by a time. That is given as an age too, since the
 * two sides of a cut may keep different times.
 */
public record DatedPage(Head page, long byMillis, long ageMillis) {
  public static DatedPage read(ByteReader in) {
    return new DatedPage(Head.read(in), in.number(), in.number());
  }

  public void write(ByteWriter out) {
    page.write(out);
    out.number(byMillis);
    out.number(ageMillis);
  }
}
