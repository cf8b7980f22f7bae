package repmesh.core.credibility;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import repmesh.core.credibility.TrimmedCount.Claim;

/**
 * Some of one seat's claims: each a prefix, and a place among its {@link SparseClaims}. Those that
 * only seats without a say have confirmed are set aside until the says change, so that liars who
 * have been caught cost nothing.
 */
final class ListedClaims {
  private SparseClaims[] prefixes = {};
  private int[] places = {};
  private int size;

  /** So many of the first have no confirmer with a say among {@link #says}. */
  private int setAside;

  private @Nullable Seats says;

  void add(SparseClaims prefix, int place) {
    if (size == places.length) {
      dropReplaced();
    }
    prefixes[size] = prefix;
    places[size++] = place;
  }

  boolean isEmpty() {
    return size == 0;
  }

  /** Leaves room for half as many again. */
  void dropReplaced() {
    int kept = 0;
    int keptAside = 0;
    for (int i = 0; i < size; i++) {
      if (!prefixes[i].isReplaced()) {
        keptAside += i < setAside ? 1 : 0;
        prefixes[kept] = prefixes[i];
        places[kept++] = places[i];
      }
    }
    Arrays.fill(prefixes, kept, size, null);
    size = kept;
    setAside = keptAside;
    int room = size + size / 2 + 8;
    if (room > places.length || 2 * room < places.length) {
      prefixes = Arrays.copyOf(prefixes, room);
      places = Arrays.copyOf(places, room);
    }
  }

  /** How many {@link #confirmed} would look at. */
  int toLookAt(Seats seats) {
    return seats.equals(says) ? size - setAside : size;
  }

  /** Those from that slot on, in no order, with the seats that found them wrong, or else right. */
  List<Claim> confirmed(boolean asWrong, int fromSlot, Seats seats) {
    setAside = size - toLookAt(seats);
    says = seats;
    var claims = new ArrayList<Claim>();
    for (int i = setAside; i < size; i++) {
      Claim claim = prefixes[i].isReplaced() ? null : prefixes[i].at(places[i], asWrong, seats);
      if (claim == null || claim.confirmers().length == 0) {
        swap(i, setAside++);
      } else if (claim.slot() >= fromSlot) {
        claims.add(claim);
      }
    }
    return claims;
  }

  /** Of a list of the errors that quorums have found: those from that slot on, in no order. */
  List<QuorumError> quorumErrors(int fromSlot, Seats seats) {
    var errors = new ArrayList<QuorumError>();
    for (int i = 0; i < size; i++) {
      QuorumError error = prefixes[i].isReplaced() ? null : prefixes[i].errorAt(places[i], seats);
      if (error != null && error.claim().slot() >= fromSlot) {
        errors.add(error);
      }
    }
    return errors;
  }

  private void swap(int one, int other) {
    if (one != other) {
      SparseClaims prefix = prefixes[one];
      int place = places[one];
      prefixes[one] = prefixes[other];
      places[one] = places[other];
      prefixes[other] = prefix;
      places[other] = place;
    }
  }
}
