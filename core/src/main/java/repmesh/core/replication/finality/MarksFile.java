package repmesh.core.replication.finality;

import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import repmesh.core.bytes.ByteReader;
import repmesh.core.log.Head;
import repmesh.core.log.PageStore;
import repmesh.core.roster.Reporter;

/** Reads the file that another key's {@link Marks} has saved. */
public record MarksFile(Map<Integer, Head> marks, Set<Integer> unsure) {
  /** Earlier versions acknowledged pages on fewer marks. */
  public static boolean isOfThisVersion(byte[] file) {
    return file.length > 0 && InheritedLogs.areListedIn(file);
  }

  /** The key was {@code unsure} of the logs that it had inherited, or had yet to learn. */
  public static MarksFile read(byte[] file, PageStore pages) {
    var in = new ByteReader(file);
    var inherited = new InheritedLogs();
    inherited.read(in);
    Set<Integer> unsure = inherited.logs();
    unsure.addAll(in.list(Reporter.LIMIT, Reporter::readNumber));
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
