package repmesh.core.evidence;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntToLongFunction;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.log.PackedEntries;
import repmesh.core.log.Page;
import repmesh.core.log.entry.Entry;

/** The first record of a run's file: its pages, in order, each with its confirmations. */
final class PageList {
  interface Visitor {
    /**
     * Takes the next page.
     *
     * @param isKept false if the run has not got its verdicts, or its reporter's key has changed
     */
    void page(
        int reporter,
        long number,
        long stampMillis,
        int verdicts,
        List<Entry> confirmations,
        boolean isKept);
  }

  private final ByteWriter rows = new ByteWriter();
  private final IntSet reporters = new IntOpenHashSet();

  void add(int reporter, long number, long stampMillis, int verdicts, PackedEntries entries) {
    var confirmations = new ArrayList<Entry>(0);
    for (int i = 0; i < entries.size(); i++) {
      if (!entries.kind(i).isVerdict()) {
        confirmations.add(entries.get(i));
      }
    }
    reporters.add(reporter);
    rows.number(reporter);
    rows.number(number);
    rows.number(stampMillis);
    rows.number(verdicts);
    rows.number(confirmations.size());
    if (!confirmations.isEmpty()) {
      rows.bytes(Page.encode(confirmations));
    }
  }

  int bytes() {
    return rows.size();
  }

  /** It leaves room for a tag. */
  byte[] encode(BitSet dead, IntToLongFunction keyOf) {
    var out = new ByteWriter(rows.size() + 1_024);
    out.number(reporters.size());
    reporters.forEach((int reporter) -> {
      out.number(reporter);
      out.fixed64(keyOf.applyAsLong(reporter));
    });
    out.bytes(dead.toByteArray());
    out.raw(rows.toBytes());
    out.raw(new byte[RunFormat.TAG_BYTES]);
    return out.toBytes();
  }

  static void read(byte[] record, IntToLongFunction keyOf, boolean isWhole, Visitor visitor) {
    var in = new ByteReader(record);
    var rekeyed = new IntOpenHashSet();
    for (int left = in.integer(); left > 0; left--) {
      int reporter = in.integer();
      if (in.fixed64() != keyOf.applyAsLong(reporter)) {
        rekeyed.add(reporter);
      }
    }
    BitSet dead = BitSet.valueOf(in.bytes());
    for (int place = 0; in.remaining() > RunFormat.TAG_BYTES; place++) {
      int reporter = in.integer();
      long number = in.number();
      long stampMillis = in.number();
      int verdicts = in.integer();
      int count = in.integer();
      byte[] content = count == 0 ? null : in.bytes();
      visitor.page(
          reporter,
          number,
          stampMillis,
          verdicts,
          content != null && isWhole ? PackedEntries.decode(content, count) : List.of(),
          !dead.get(place) && !rekeyed.contains(reporter));
    }
  }
}
