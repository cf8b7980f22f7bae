package repmesh.cli;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;
import repmesh.core.bytes.MalformedException;
import repmesh.core.decision.state.Allowlist;
import repmesh.core.log.entry.Prefix;
import repmesh.node.config.NetworkList;
import repmesh.sensor.detect.Networks;

/** What a sensor is told of addresses. */
@Command
final class NetworkOptions {
  @Spec(Spec.Target.MIXEE)
  private CommandSpec command;

  @Option(
      names = "--home",
      split = ",",
      paramLabel = "CIDR",
      description =
          "Your own networks. Neither they nor private addresses are ever accused. With `none`,"
              + " any source may be.")
  private List<String> home = new ArrayList<>();

  @Option(
      names = "--honeypot",
      split = ",",
      paramLabel = "CIDR",
      description =
          "Addresses that nobody honest connects to. A connection confirms an attack, so packets"
              + " with these sources must not get in from outside.")
  private List<String> honeypots = new ArrayList<>();

  @Option(
      names = "--partners",
      paramLabel = "FILE",
      description =
          "Networks, one to a line, that are never accused, and are confirmed benign when others do.")
  private @Nullable Path partners;

  // Accuses attackers who add that header themselves. Off, since an unlisted CDN would be accused
  // of its clients' attacks. Turn it on once all proxies are listed. Not measured:
  // journal/ends-tried-again.md.
  @Option(
      names = "--no-other-proxies",
      description =
          "Any CDN or proxy in front of your servers is in --home or --partners. Whoever else sends"
              + " an attack over HTTP is then accused, whatever its X-Forwarded-For says.")
  private boolean knowsProxies;

  @Option(
      names = "--v4-length",
      paramLabel = "BITS",
      description = "Of an accused IPv4 prefix. Default: 24.")
  private int v4Length = Networks.USUAL_V4_LENGTH;

  @Option(
      names = "--v6-length",
      paramLabel = "BITS",
      description = "Of an accused IPv6 prefix. Default: 48.")
  private int v6Length = Networks.USUAL_V6_LENGTH;

  Networks read() {
    if (v4Length < 16 || v4Length > 32 || v6Length < 32 || v6Length > 128) {
      throw misuse("--v4-length is 16 to 32, and --v6-length is 32 to 128.");
    }
    var neverAccused = new ArrayList<Prefix>();
    if (!home.equals(List.of("none"))) {
      neverAccused.addAll(Networks.PRIVATE);
      home.forEach(text -> neverAccused.add(network(text, "--home")));
    }
    return new Networks(
        new Allowlist(neverAccused),
        new Allowlist(
            partners == null ? List.of() : NetworkList.read("list of partners", partners)),
        new Allowlist(honeypots.stream().map(text -> network(text, "--honeypot")).toList()),
        v4Length,
        v6Length,
        knowsProxies);
  }

  private Prefix network(String given, String where) {
    String text = given.strip();
    try {
      return Prefix.parseAnyLengthOrAddress(text);
    } catch (MalformedException e) {
      throw misuse("%s has '%s', which is no network: %s.".formatted(where, text, e.getMessage()));
    }
  }

  private ParameterException misuse(String advice) {
    return new ParameterException(command.commandLine(), advice);
  }
}
