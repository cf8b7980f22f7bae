package repmesh.node.store;

import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import repmesh.core.host.Spool;

/** A page in a {@link FileSpool}. Its content stays in memory at least until it is durable. */
final class SpoolRecord {
  /** On the disk it is in the high bits of the reporter. */
  enum Kind {
    HEARD,
    /** Without its tag it is the vault's page too. */
    BOTH,
    /** The vault's page, which differs from the one that was heard by its requests' keys. */
    KEPT;

    private static final int SHIFT = 29;
    private static final Kind[] ALL = values();

    RecordLabel labelOf(int reporter, long number) {
      return RecordLabel.page(reporter | ordinal() << SHIFT, number);
    }

    static Kind of(int ordinal) {
      return ALL[ordinal];
    }
  }

  final long segment;
  final int reporter;
  final long number;

  /** The spool's lock guards these two, and neither changes once a commit has taken the record. */
  Kind kind;

  boolean isTaken;

  /** Set before the content goes. */
  long offset;

  volatile byte @Nullable [] content;

  SpoolRecord(long segment, int reporter, long number, Kind kind, byte @Nullable [] content) {
    this.segment = segment;
    this.reporter = reporter;
    this.number = number;
    this.kind = kind;
    this.content = content;
  }

  /** Null if that label is no page's. */
  static @Nullable SpoolRecord found(long segment, RecordLabel label, long offset) {
    int kind = label.reporter() >>> Kind.SHIFT;
    if (kind >= Kind.ALL.length) {
      return null;
    }
    int reporter = label.reporter() - (kind << Kind.SHIFT);
    var found = new SpoolRecord(segment, reporter, label.number(), Kind.of(kind), null);
    found.offset = offset;
    return found;
  }

  int bytesInMemory() {
    return StoredRecord.HEADER_BYTES + Objects.requireNonNull(content).length;
  }

  RecordLabel label() {
    return kind.labelOf(reporter, number);
  }

  /** The vault's page, given this record's content. */
  byte[] pageIn(byte[] bytes) {
    return kind == Kind.BOTH ? Arrays.copyOf(bytes, bytes.length - Spool.TAG_BYTES) : bytes;
  }

  /** Whether it waits to be written, and is that page with a tag. */
  boolean canStandFor(byte[] page) {
    byte[] bytes = content;
    return kind == Kind.HEARD
        && !isTaken
        && bytes != null
        && bytes.length == page.length + Spool.TAG_BYTES
        && Arrays.equals(bytes, 0, page.length, page, 0, page.length);
  }
}
