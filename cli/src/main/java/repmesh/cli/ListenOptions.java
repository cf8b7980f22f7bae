package repmesh.cli;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;
import repmesh.core.bytes.MalformedException;
import repmesh.core.decision.state.Allowlist;
import repmesh.core.log.entry.Prefix;
import repmesh.sensor.listen.Receiver;

/** Where a sensor takes flows from routers, and from which. */
@Command
final class ListenOptions {
  @Spec(Spec.Target.MIXEE)
  private CommandSpec command;

  @Option(
      names = "--listen",
      paramLabel = "ADDRESS:PORT",
      description = "Take NetFlow v5 and v9, IPFIX and sFlow v5 on this UDP port, and no log.")
  private @Nullable String listen;

  @Option(
      names = "--exporters",
      split = ",",
      paramLabel = "CIDR",
      description = "The addresses that routers send from. Other datagrams are dropped.")
  private List<String> exporters = new ArrayList<>();

  boolean isWanted() {
    return listen != null;
  }

  String name() {
    return "udp " + listen;
  }

  /** Null unless it is wanted. */
  @Nullable Receiver open(Consumer<String> notes) throws IOException {
    if (isWanted() == exporters.isEmpty()) {
      throw misuse("--listen and --exporters go together: whoever may send flows can accuse.");
    }
    if (listen == null) {
      return null;
    }
    var listed = new Allowlist(exporters.stream().map(this::exporter).toList());
    InetSocketAddress address = address(listen);
    Receiver receiver = Receiver.open(address, listed);
    notes.accept(
        "listening on %s, UDP port %d"
            .formatted(address.getHostString(), receiver.address().getPort()));
    return receiver;
  }

  private InetSocketAddress address(String text) {
    int colon = text.lastIndexOf(':');
    try {
      return new InetSocketAddress(
          InetAddress.ofLiteral(text.substring(0, Math.max(0, colon))),
          Integer.parseInt(text.substring(colon + 1)));
    } catch (IllegalArgumentException _) {
      throw misuse(
          "--listen is '%s'; give an IP address and a port, as in 192.0.2.10:2055, or [::]:2055 for all addresses."
              .formatted(text));
    }
  }

  private Prefix exporter(String text) {
    try {
      return Prefix.parseAnyLengthOrAddress(text.strip());
    } catch (MalformedException e) {
      throw misuse(
          "--exporters has '%s', which is no network: %s.".formatted(text, e.getMessage()));
    }
  }

  private ParameterException misuse(String advice) {
    return new ParameterException(command.commandLine(), advice);
  }
}
