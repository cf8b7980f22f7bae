package repmesh.core.replication.finality;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.log.Head;
import repmesh.core.log.PageStore;
import repmesh.core.roster.Reporter;

/** The file that {@link Marks} saves: a tag, the logs that it has yet to learn, and each line. */
public record MarksFile(Map<Integer, Head> marks, Set<Integer> unsure) {
  /** Earlier formats began with a lower number. */
  private static final long TAG = Reporter.LIMIT + 3L;

  /** The same, from a seat that had lost this file. */
  private static final long TAG_AFTER_LOSS = TAG + 1;

  public static boolean isOfThisVersion(byte[] file) {
    return file.length > 0 && new ByteReader(file).number() >= TAG;
  }

  public static void writeStart(ByteWriter out, boolean followsALoss, Set<Integer> unlearnt) {
    out.number(followsALoss ? TAG_AFTER_LOSS : TAG);
    out.list(unlearnt, (log, to) -> to.number(log));
  }

  static boolean followsALoss(byte[] file) {
    return new ByteReader(file).number() == TAG_AFTER_LOSS;
  }

  static List<Integer> readUnlearnt(ByteReader in) {
    in.number();
    return in.list(Reporter.LIMIT, Reporter::readNumber);
  }

  /** The key was {@code unsure} of the logs that it had yet to learn. */
  public static MarksFile read(byte[] file, PageStore pages) {
    var in = new ByteReader(file);
    Set<Integer> unsure = new TreeSet<>(readUnlearnt(in));
    var marks = new TreeMap<Integer, Head>();
    while (in.remaining() > 0) {
      int log = Reporter.readNumber(in);
      var line = new Line(log, pages);
      line.read(in, 0);
      marks.put(log, line.mark());
    }
    return new MarksFile(marks, unsure);
  }
}
