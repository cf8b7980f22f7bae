package repmesh.core.policy;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Function;
import repmesh.core.bytes.MalformedException;
import repmesh.core.log.entry.Prefix;
import repmesh.core.roster.RefusedException;
import repmesh.core.roster.Reporter;
import repmesh.core.roster.Roster;

/** What no deny may hold, since firewalls would drop the links over which its removal spreads. */
public final class SeatAddresses {
  private record Seat(String name, String host, Prefix address) {}

  private final List<Seat> seats = new ArrayList<>();

  /** {@code resolve} gives what is known of the addresses of a host's name. */
  public SeatAddresses(List<Reporter> listed, Function<String, List<Prefix>> resolve) {
    for (Reporter seat : listed) {
      String host = seat.address().replaceAll("^\\[|]?:\\d+$", "");
      addressesOf(host, resolve).forEach(it -> seats.add(new Seat(seat.name(), host, it)));
    }
  }

  /** Visits each address, with the name of its seat. */
  public void forEach(BiConsumer<Prefix, String> visitor) {
    seats.forEach(seat -> visitor.accept(seat.address, seat.name));
  }

  public static List<Reporter> listedByHostName(List<Reporter> listed) {
    return listed.stream()
        .filter(seat -> new SeatAddresses(List.of(seat), _ -> List.of()).seats.isEmpty())
        .toList();
  }

  /** Throws {@link RefusedException}. */
  public void checkNoneIn(Prefix denied) {
    for (Seat seat : seats) {
      if (denied.contains(seat.address)) {
        throw new RefusedException(
            "a deny of %s would cut off the seat %s at %s; deny less, or retire the seat first"
                .formatted(denied, seat.name, seat.host));
      }
    }
  }

  /**
   * Throws {@link RefusedException} if a seat's address is new, and denied. Others pass, or they
   * could hold up a retirement.
   */
  public static void checkNewOnes(Roster next, Roster current, Collection<Prefix> denied) {
    for (Seat seat : new SeatAddresses(atNewAddresses(next, current), _ -> List.of()).seats) {
      for (Prefix network : denied) {
        if (network.contains(seat.address)) {
          throw new RefusedException(
              "the policy denies %s, which would cut off the seat %s at %s; remove that deny first"
                  .formatted(network, seat.name, seat.host));
        }
      }
    }
  }

  public static List<Reporter> atNewAddresses(Roster next, Roster current) {
    var known = new TreeSet<>(current.listed().stream().map(Reporter::address).toList());
    return next.listed().stream().filter(seat -> !known.contains(seat.address())).toList();
  }

  private static List<Prefix> addressesOf(String host, Function<String, List<Prefix>> resolve) {
    try {
      return List.of(Prefix.parseAnyLengthOrAddress(host));
    } catch (MalformedException _) {
      return resolve.apply(host);
    }
  }
}
