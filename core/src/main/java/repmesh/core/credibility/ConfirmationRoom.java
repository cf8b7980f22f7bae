package repmesh.core.credibility;

import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;

/**
 * Memory that confirmers are charged for. Half is cut into equal shares, which nobody else can
 * take. The other half goes to whichever seats first go beyond their shares.
 */
final class ConfirmationRoom {
  private final Int2LongOpenHashMap takenBySeat = new Int2LongOpenHashMap();
  private long shareBytes;
  private long commonBytes;
  private long commonTakenBytes;
  private long takenBytes;

  void resize(long bytes, int seats) {
    if (commonBytes != bytes / 2 || shareBytes != bytes / 2 / seats) {
      commonBytes = bytes / 2;
      shareBytes = bytes / 2 / seats;
      commonTakenBytes = takenBySeat.values().longStream().map(this::beyondShare).sum();
    }
  }

  long takenBytes() {
    return takenBytes;
  }

  boolean fits(int seat, long bytes) {
    long fromCommon = fromCommon(seat, bytes);
    return fromCommon <= 0 || commonTakenBytes + fromCommon <= commonBytes;
  }

  /** Whether they fit in half of the seat's share. The rest is for posts on their way. */
  boolean fitsWellInShare(int seat, long bytes) {
    return takenBySeat.get(seat) + bytes <= shareBytes / 2;
  }

  /** Whether they leave a third of the common half, for other seats' posts on their way. */
  boolean fitsWellInCommon(int seat, long bytes) {
    return commonTakenBytes + fromCommon(seat, bytes) <= commonBytes / 3 * 2;
  }

  /** A negative number gives them back. */
  void charge(int seat, long bytes) {
    commonTakenBytes += fromCommon(seat, bytes);
    takenBySeat.addTo(seat, bytes);
    takenBytes += bytes;
  }

  /** The one that has taken least. So a seat pays only for a prefix that it has confirmed. */
  int payerAmong(Confirmers confirmers) {
    int payer = confirmers.seatAt(0);
    for (int i = 1; i < confirmers.count(); i++) {
      int seat = confirmers.seatAt(i);
      payer = takenBySeat.get(seat) < takenBySeat.get(payer) ? seat : payer;
    }
    return payer;
  }

  void clear() {
    takenBySeat.clear();
    commonTakenBytes = 0;
    takenBytes = 0;
  }

  private long fromCommon(int seat, long bytes) {
    long taken = takenBySeat.get(seat);
    return beyondShare(taken + bytes) - beyondShare(taken);
  }

  private long beyondShare(long takenBytes) {
    return Math.max(0, takenBytes - shareBytes);
  }
}
