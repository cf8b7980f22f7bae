package repmesh.core.replication;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.ByteReader;
import repmesh.core.host.KeyFolder;
import repmesh.core.host.Machine;
import repmesh.core.log.SignedHead;
import repmesh.core.roster.Directory;
import repmesh.core.roster.Reporter;
import repmesh.core.table.Salt;

/**
 * What an earlier key of this seat has signed on this machine. It comes from that key's own files,
 * so nothing in it is a thief's.
 */
record FormerLog(Reporter author, Tail tail, RequestIndex requests) {
  /** Newest first, until they hold as many idempotency keys as a node remembers. */
  static List<FormerLog> loadAll(
      Machine machine, Directory directory, int self, Salt salt, Predicate<SignedHead> isGenuine) {
    var logs = new ArrayList<FormerLog>();
    int seat = directory.get(self).seat();
    int keys = 0;
    for (Reporter row : directory.roster().rows().reversed()) {
      if (row.seat() == seat && row.number() < self && keys < RequestIndex.MAX_KEYS) {
        FormerLog log = read(row, machine.keyFolder().leftBy().apply(row.key()), salt);
        if (log != null && log.tail.isOf(row, isGenuine)) {
          logs.add(log);
          keys += log.requests.size();
        }
      }
    }
    return logs;
  }

  int number() {
    return author.number();
  }

  private static @Nullable FormerLog read(Reporter author, KeyFolder.FormerFiles files, Salt salt) {
    byte[] bytes = files.tail();
    if (bytes == null || bytes.length == 0) {
      return null;
    }
    var in = new ByteReader(bytes);
    Tail tail = Tail.read(in, author);
    var requests = new RequestIndex(salt);
    requests.load(files.requestKeys(), in, tail.head().number());
    return new FormerLog(author, tail, requests);
  }
}
