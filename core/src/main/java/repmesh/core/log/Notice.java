package repmesh.core.log;

import java.util.ArrayList;
import java.util.List;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;

/**
 * A node's word that it backs a quorum at the edge of the threshold. It is no evidence.
 *
 * @param attack whether the quorum accuses the prefix or clears it
 * @param quorumMillis the quorum's time
 * @param seats the digest of the seats under which it is given, or {@link #ANY_SEATS}. It is the
 *     same for all of one list
 */
public record Notice(Prefix prefix, boolean attack, long quorumMillis, long seats) {
  /** In pages from before notices named their seats. */
  public static final long ANY_SEATS = 0;

  /** In place of a list's count: the seats come first. */
  private static final int NAMES_SEATS = News.MAX_ITEMS + 1;

  private static final int FLAG_BITS = 1;

  /** A time further than this from the one before it is written in full. */
  private static final long LONGEST_STEP_MILLIS = 1L << 30;

  public Notice(Prefix prefix, boolean attack, long quorumMillis) {
    this(prefix, attack, quorumMillis, ANY_SEATS);
  }

  public static List<Notice> readAll(ByteReader in) {
    var notices = new ArrayList<Notice>();
    long millis = 0;
    int first = in.upTo(NAMES_SEATS);
    long seats = first == NAMES_SEATS ? in.number() : ANY_SEATS;
    for (int left = first == NAMES_SEATS ? in.upTo(News.MAX_ITEMS) : first; left > 0; left--) {
      Prefix prefix = Prefix.read(in);
      long code = in.number();
      long step = code >> FLAG_BITS;
      millis = step == 0 ? in.number() : millis + (step % 2 == 0 ? -step / 2 : step / 2);
      ByteReader.require(millis >= 0 && millis <= ByteReader.MAX_NUMBER, "a time is out of range");
      notices.add(new Notice(prefix, (code & 1) != 0, millis, seats));
    }
    return notices;
  }

  /** When every seat sends many, their times are close, so most go as a step from the last. */
  public static void writeAll(List<Notice> notices, ByteWriter out) {
    if (!notices.isEmpty() && notices.getFirst().seats != ANY_SEATS) {
      out.number(NAMES_SEATS);
      out.number(notices.getFirst().seats);
    }
    out.number(notices.size());
    for (int i = 0; i < notices.size(); i++) {
      Notice next = notices.get(i);
      long stepMillis =
          i == 0 ? Long.MAX_VALUE : next.quorumMillis - notices.get(i - 1).quorumMillis;
      int flags = next.attack ? 1 : 0;
      next.prefix.write(out);
      if (Math.abs(stepMillis) > LONGEST_STEP_MILLIS) {
        out.number(flags);
        out.number(next.quorumMillis);
      } else {
        long step = stepMillis < 0 ? -2 * stepMillis : 2 * stepMillis + 1;
        out.number(step << FLAG_BITS | flags);
      }
    }
  }
}
