package repmesh.sensor.read;

import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Prefix;

/**
 * Finds whom one of Suricata's alerts accuses, if anyone. {@code src_ip} only sent the packet that
 * matched, and {@code alert.source} is only the end that the rule does not call its target.
 */
final class EveAlerts {
  static final String FIELDS =
      """
      alert.signature alert.category alert.severity alert.source.ip
      alert.metadata.signature_severity xff http.xff http.hostname tls.sni
      http tls http.http_port tunnel tunnel.depth
      """;

  /** A SYN-ACK with the usual options, over IPv6 and a VLAN. */
  private static final int MAX_BARE_FRAME_BYTES = 98;

  private static final int FORGEABLE_PERCENT = 70;
  private static final int DNS_PORT = 53;
  private static final Set<Integer> MAIL_PORTS = Set.of(25, 465, 587);

  /** Services that carry anyone's messages: files, mail, names, chat, queues and proxies. */
  private static final Set<Integer> SHARED_PORTS =
      Set.of(21, 110, 143, 853, 993, 995, 1080, 1883, 3128, 3478, 5222, 6667, 6697, 8883);

  private static final Set<String> SHARED_PROTOCOLS =
      Set.of("ftp", "ftp-data", "imap", "pop3", "irc", "mqtt");

  private final Predicate<Prefix> isHome;
  private final Proxies proxies;

  /** An alert's two ends. A record may lack its destination. */
  private record Ends(
      @Nullable Prefix client, @Nullable Prefix server, int clientPort, int serverPort) {
    static Ends of(Row row, boolean isAnswer) {
      Prefix source = row.address("src_ip");
      Prefix destination = row.find("dest_ip") == null ? null : row.address("dest_ip");
      return isAnswer
          ? new Ends(destination, source, row.port("dest_port"), row.port("src_port"))
          : new Ends(source, destination, row.port("src_port"), row.port("dest_port"));
    }
  }

  EveAlerts(Predicate<Prefix> isHome, Proxies proxies) {
    this.proxies = proxies;
    this.isHome = isHome;
  }

  void read(Row row, long atMillis, Consumer<Sighting> out) {
    var rule = new Rule(row.textOr("alert.category", ""), row.textOr("alert.signature", ""));
    if (onlyInforms(row, rule)) {
      return;
    }
    boolean isAnswer = EveReader.isAnswer(row);
    Ends ends = Ends.of(row, isAnswer);
    // Either end of a lookup may be a resolver, which asks and answers for others.
    if (speaks(row, "dns")
        || ends.serverPort() == DNS_PORT
        || (ends.clientPort() == DNS_PORT && !hasSureRoles(row))) {
      return;
    }
    Prefix declared = row.find("alert.source.ip") == null ? null : row.address("alert.source.ip");
    boolean pointsAtServer =
        declared != null
            ? declared.equals(ends.server())
            : !isAtHome(ends.server()) && meansAHostileServer(row, rule, isAnswer);
    int proofPercent = proofPercent(row, pointsAtServer ? "toserver" : "toclient");
    boolean accuses;
    if (pointsAtServer) {
      accuses = meansAHostileServer(row, rule, isAnswer) && !mayBeAnHonestServer(row, rule, ends);
    } else {
      accuses =
          (!isAnswer || answersAnAttack(rule, declared != null || isAtHome(ends.server())))
              && !mayActForAnother(row, rule, ends)
              && !(proofPercent == FORGEABLE_PERCENT && rule.mayMatchAReflection() && !isAnswer)
              && !proxies.mayHaveForwarded(row)
              && !proxies.mayBeFromTheHeader(row, ends.client());
    }
    Prefix attacker = pointsAtServer ? ends.server() : ends.client();
    if (accuses && attacker != null) {
      Prefix victim = pointsAtServer ? ends.client() : ends.server();
      int confidence = gravity(row, rule) * proofPercent / 100;
      if (!pointsAtServer
          && confidence > Alert.VAGUE
          && hidesItsHeaders(row)
          && proxies.mayBeUnlisted()) {
        confidence = Alert.VAGUE;
      }
      boolean isProven =
          proofPercent > FORGEABLE_PERCENT
              && row.find(pointsAtServer ? "flow.pkts_toserver" : "flow.pkts_toclient") != null;
      out.accept(new Alert(atMillis, attacker, victim, rule.category(), confidence, isProven));
    }
  }

  /**
   * Suricata writes a protocol's object only for a rule with that protocol's keywords. It lists the
   * headers of HTTP/2 in a form that is not read here.
   */
  private static boolean hidesItsHeaders(Row row) {
    return speaks(row, "http2") || (speaks(row, "http") && row.find("http") == null);
  }

  /** Rule sets call most scans informational too, since they do no harm by themselves. */
  private static boolean onlyInforms(Row row, Rule rule) {
    return rule.onlyInforms()
        || ("Informational".equals(row.find("alert.metadata.signature_severity"))
            && !rule.countsTries());
  }

  /** A shell's output that a client sends goes to the intruder, unless it is a post to a site. */
  private static boolean meansAHostileServer(Row row, Rule rule, boolean isAnswer) {
    return rule.showsControl() || (rule.showsACompromise() && !isAnswer && !speaks(row, "http"));
  }

  private static boolean mayBeAnHonestServer(Row row, Rule rule, Ends ends) {
    return !EveReader.isTcp(row)
        || isMail(row, ends)
        || SHARED_PORTS.contains(ends.serverPort())
        || SHARED_PROTOCOLS.contains(row.textOr("app_proto", ""))
        || wasAskedForByName(row, ends)
        || hidesItsHeaders(row)
        || (speaks(row, "tls") && row.find("tls") == null)
        || rule.mayMatchAnHonestServer();
  }

  /** The name may be hostile, while the address is a CDN's, a shared host's or a proxy's. */
  private static boolean wasAskedForByName(Row row, Ends ends) {
    return Stream.of("http.hostname", "tls.sni")
        .flatMap(field -> Stream.ofNullable(row.find(field)))
        .anyMatch(name -> !Objects.equals(AddressParser.parse(name), ends.server()));
  }

  private static boolean answersAnAttack(Rule rule, boolean isServerTheVictim) {
    return (rule.countsTries()
            || rule.showsACompromise()
            || (isServerTheVictim && rule.showsASuccess()))
        && !rule.mayMatchAnyVisitorsAnswer();
  }

  /** Suricata calls the sender of an unasked answer a client, which its ports belie. */
  private static boolean mayActForAnother(Row row, Rule rule, Ends ends) {
    return (isMail(row, ends) && !rule.isAboutTheMailServer())
        || (Packets.isAnswer(ends.clientPort(), ends.serverPort()) && !hasSureRoles(row))
        || rule.mayMatchADeceivedClient();
  }

  /** A client may choose any port, so in a parsed conversation its port excuses nothing. */
  private static boolean hasSureRoles(Row row) {
    return EveReader.isTcp(row)
        && !row.textOr("app_proto", "failed").equals("failed")
        && !speaks(row, "ftp-data");
  }

  private static int gravity(Row row, Rule rule) {
    long severity = row.count("alert.severity");
    if (rule.isVague()) {
      return Alert.VAGUE;
    }
    if (severity == 1) {
      return 90;
    }
    if (rule.category() == Category.OTHER) {
      return severity == 2 ? 40 : Alert.VAGUE;
    }
    return severity == 2 ? 75 : 60;
  }

  /**
   * One forged packet can raise an alert, unless the victim took part in a conversation. Whatever
   * came from the accused may be forged too, a request that Suricata has parsed included.
   */
  private static int proofPercent(Row row, String victimsWay) {
    // Within a tunnel, both directions get past a border filter.
    if (!EveReader.isTcp(row) || row.find("tunnel") != null) {
      return FORGEABLE_PERCENT;
    }
    String packetsField = "flow.pkts_" + victimsWay;
    if (row.find(packetsField) == null) {
      return 80;
    }
    long packets = row.count(packetsField);
    // Each forged packet is answered too, but with no data.
    boolean sentData = row.count("flow.bytes_" + victimsWay) > packets * MAX_BARE_FRAME_BYTES;
    boolean spokeAProtocol = !row.textOr("app_proto", "failed").equals("failed");
    if (packets < 2 || (!sentData && !spokeAProtocol)) {
      return FORGEABLE_PERCENT;
    }
    return sentData && spokeAProtocol ? 100 : 80;
  }

  private boolean isAtHome(@Nullable Prefix address) {
    return address != null && isHome.test(address);
  }

  private static boolean isMail(Row row, Ends ends) {
    return speaks(row, "smtp") || MAIL_PORTS.contains(ends.serverPort());
  }

  private static boolean speaks(Row row, String protocol) {
    return protocol.equals(row.find("app_proto"));
  }
}
