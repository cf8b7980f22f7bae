package repmesh.node.net;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import repmesh.core.roster.Charter;
import repmesh.core.roster.Directory;
import repmesh.core.roster.Roster;
import repmesh.node.crypto.Ed25519;

/** A roster on loopback. Until a seat is started, its address refuses connections. */
final class Neighbourhood implements AutoCloseable {
  private static final InetAddress HOST = InetAddress.getLoopbackAddress();

  private final List<Ed25519> keys;
  private final List<Station> stations = new ArrayList<>();
  private final List<AutoCloseable> open = new ArrayList<>();
  private Directory directory;

  Neighbourhood(int seats) {
    keys = Stream.generate(Ed25519::generate).limit(seats).toList();
    directory = new Directory(roster("test"));
  }

  /** These same seats, as a mesh of that name. */
  Roster roster(String mesh) {
    return Roster.found(
        new Charter(mesh, List.of(key(0).key()), 1),
        IntStream.range(0, keys.size())
            .mapToObj(n -> new Roster.Applicant(key(n).key(), "s" + n, "site", "127.0.0.1:1"))
            .toList());
  }

  Ed25519 key(int seat) {
    return keys.get(seat);
  }

  Directory directory() {
    return directory;
  }

  /** Starts a seat on a free port, and tells the others. */
  Station start(int seat) throws IOException {
    Station station = start(key(seat), new InetSocketAddress(HOST, 0));
    move(seat, "127.0.0.1:" + station.address().getPort());
    return station;
  }

  Station start(Ed25519 key, InetSocketAddress listen) throws IOException {
    var station = new Station(key, directory, listen);
    stations.add(station);
    return station;
  }

  void stop(Station station) {
    stations.remove(station);
    station.close();
  }

  /** Gives seats an address that takes connections and never says a word. */
  ServerSocket silence(IntStream seats) throws IOException {
    var socket = keep(new ServerSocket(0, 1000, HOST));
    seats.forEach(seat -> move(seat, "127.0.0.1:" + socket.getLocalPort()));
    return socket;
  }

  /** Links up as a seat, to be driven by hand. */
  RawPeer linkAs(int seat, Station to) throws Exception {
    var peer = keep(RawPeer.dial(key(seat), directory.roster(), to.address()));
    peer.readFrame();
    return peer;
  }

  void move(int seat, String address) {
    admit(directory.with(directory.roster().move("s" + seat, address)));
  }

  void admit(Directory next) {
    directory = next;
    stations.forEach(station -> station.run(links -> links.admit(next)));
  }

  <T extends AutoCloseable> T keep(T resource) {
    open.add(resource);
    return resource;
  }

  @Override
  public void close() throws Exception {
    stations.forEach(Station::close);
    for (AutoCloseable resource : open) {
      resource.close();
    }
  }
}
