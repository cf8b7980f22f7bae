package repmesh.core.log;

import java.nio.ByteBuffer;
import java.util.Arrays;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;

/**
 * Writes or reads the sections of the heartbeats in one message. Seats name the same claims,
 * ceilings and rosters, so each is sent as pieces of the one before, and the bytes between those. A
 * length beyond {@link Sections#MAX_BYTES} says so, and any other is followed by the plain bytes.
 */
public final class SectionsRun {
  /** A heartbeat takes over 100 bytes besides, so a frame grows tenfold at most as it is read. */
  private static final int MOST_COPIED_BYTES = 1 << 10;

  private static final int INDEX_BITS = 11;

  private byte[] last = {};

  /** What earlier heartbeats have left in it only fails to match. */
  private char[] index = {};

  public Sections read(ByteReader in) {
    int length = in.upTo(2 * Sections.MAX_BYTES);
    last =
        length <= Sections.MAX_BYTES ? in.raw(length) : readPieces(in, length - Sections.MAX_BYTES);
    return new Sections(last);
  }

  public void write(Sections sections, ByteWriter out) {
    byte[] next = sections.bytes();
    byte[] pieces = last.length == 0 ? next : piecesOf(next);
    if (pieces.length + 2 < next.length) {
      out.number(Sections.MAX_BYTES + next.length);
      out.raw(pieces);
    } else {
      sections.write(out);
    }
    last = next;
  }

  private byte[] readPieces(ByteReader in, int length) {
    ByteReader.require(length <= in.remaining() + MOST_COPIED_BYTES, "cut short");
    var next = new byte[length];
    for (int at = 0, room = MOST_COPIED_BYTES; ; ) {
      int plain = in.upTo(length - at);
      in.copyTo(next, at, plain);
      at += plain;
      if (at == length) {
        return next;
      }
      int from = in.upTo(last.length);
      int copied = in.upTo(Math.min(room, Math.min(length - at, last.length - from)));
      ByteReader.require(copied >= Long.BYTES, "a piece is too short");
      System.arraycopy(last, from, next, at, copied);
      at += copied;
      room -= copied;
    }
  }

  /** There is one place for each hash code, so bytes that are made to collide only go plain. */
  private byte[] piecesOf(byte[] next) {
    var earlier = ByteBuffer.wrap(last);
    index = index.length == 0 ? new char[1 << INDEX_BITS] : index;
    for (int at = last.length - Long.BYTES; at >= 0; at--) {
      index[placeOf(earlier.getLong(at))] = (char) at;
    }
    var words = ByteBuffer.wrap(next);
    var out = new ByteWriter();
    int room = MOST_COPIED_BYTES;
    int plainFrom = 0;
    for (int at = 0; at + Long.BYTES <= next.length && room >= Long.BYTES; ) {
      int from = Math.min(last.length, index[placeOf(words.getLong(at))]);
      int most = Math.min(room, Math.min(next.length - at, last.length - from));
      int differs = Arrays.mismatch(next, at, at + most, last, from, from + most);
      int copied = differs < 0 ? most : differs;
      if (copied < Long.BYTES) {
        at++;
        continue;
      }
      out.bytes(Arrays.copyOfRange(next, plainFrom, at));
      out.number(from);
      out.number(copied);
      room -= copied;
      at += copied;
      plainFrom = at;
    }
    out.bytes(Arrays.copyOfRange(next, plainFrom, next.length));
    return out.toBytes();
  }

  private static int placeOf(long word) {
    return (int) ((word * 0x9E3779B97F4A7C15L) >>> (Long.SIZE - INDEX_BITS));
  }
}
