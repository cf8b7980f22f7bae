package repmesh.core.legacy;

import java.util.ArrayList;
import java.util.List;
import repmesh.core.bytes.ByteReader;
import repmesh.core.log.entry.Prefix;

/** The times of a prefix's newest quorums, as an upgraded folder has them. 0 is for none. */
public record LegacyQuorums(Prefix prefix, long attackMillis, long clearMillis) {
  /** What was dated further ahead is of a time that the mesh had gone back from. */
  private static final long MOST_AHEAD_MILLIS = 60_000;

  /** Of two rows for one prefix the later counts. */
  public static List<LegacyQuorums> in(LegacyValues values) {
    var rows = new ArrayList<LegacyQuorums>();
    long saves = 0;
    for (String name : List.of("decisions", "decisions-changed")) {
      ByteReader in = values.open(name);
      long save = in == null ? 0 : in.number();
      if (in != null && save > saves) {
        saves = save;
        ByteReader table = in.section();
        long baseMillis = table.number();
        rows.addAll(table.list(Integer.MAX_VALUE, row -> read(row, baseMillis)));
      }
    }
    return rows;
  }

  private static LegacyQuorums read(ByteReader in, long baseMillis) {
    var row = new LegacyQuorums(Prefix.read(in), time(in, baseMillis), time(in, baseMillis));
    var _ = time(in, baseMillis);
    return row;
  }

  private static long time(ByteReader in, long baseMillis) {
    long distance = in.number();
    long aheadMillis = distance % 2 == 1 ? -(distance / 2) : distance / 2;
    return distance == 0 || aheadMillis > MOST_AHEAD_MILLIS ? 0 : baseMillis + aheadMillis;
  }
}
