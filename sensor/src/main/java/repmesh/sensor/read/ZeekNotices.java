package repmesh.sensor.read;

import java.util.Set;
import java.util.function.Consumer;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Prefix;

/**
 * Finds whom one of Zeek's notices accuses, if anyone. Unless its script says otherwise, {@code
 * src} is only the end that began the connection.
 */
final class ZeekNotices {
  /**
   * Zeek's own modules and notices that are about a certificate, a version, a file, a mail or Zeek
   * itself. A hit on an indicator names the originator whichever end was listed.
   */
  private static final Set<String> ACCUSE_NOBODY =
      Set.of(
          """
          CaptureLoss Conn DNS::External_Name Intel PacketFilter ProtocolDetector Software Spicy SSL
          SMTP::Blocklist_Blocked_Host SMTP::Blocklist_Error_Message SMTP::Suspicious_Origination
          SSH::Interesting_Hostname_Login SSH::Watched_Country_Login TeamCymruMalwareHashRegistry
          Traceroute Weird
          """
              .split("\\s"));

  /**
   * The notices that rest on what the server said. Zeek also parses requests that the server never
   * accepted, so forged packets could raise the others.
   */
  private static final Set<String> NEED_AN_ANSWER =
      Set.of(
          "SSH::Password_Guessing",
          "FTP::Bruteforcing",
          "Heartbleed::SSL_Heartbeat_Attack_Success");

  /** Not HTTPS: Zeek sees only TLS there, which a CDN does not pass on. */
  private static final Set<Integer> HTTP_PORTS = Set.of(80, 8000, 8080, 8880);

  private ZeekNotices() {}

  static void read(Row row, long atMillis, Proxies proxies, Consumer<Sighting> out) {
    String note = row.text("note");
    String field = row.find("src") != null ? "src" : "id.orig_h";
    var rule = new Rule("", note);
    if (row.find(field) == null || !accusesItsSource(row, note, rule)) {
      return;
    }
    String victimField = row.find("dst") != null ? "dst" : "id.resp_h";
    Prefix victim = row.find(victimField) == null ? null : row.address(victimField);
    int confidence =
        switch (rule.category()) {
          case BRUTEFORCE, EXPLOIT, C2, SPAM -> NEED_AN_ANSWER.contains(note) ? 90 : 75;
          case SCAN, DDOS -> 70;
          case OTHER -> Alert.VAGUE;
        };
    if (confidence > Alert.VAGUE && isAboutHttp(row, note, rule) && proxies.mayBeUnlisted()) {
      confidence = Alert.VAGUE;
    }
    out.accept(
        new Alert(
            atMillis,
            row.address(field),
            victim,
            rule.category(),
            confidence,
            NEED_AN_ANSWER.contains(note)));
  }

  /** A notice does not show whether the request was forwarded. */
  private static boolean isAboutHttp(Row row, String note, Rule rule) {
    return note.contains("HTTP")
        || (rule.category() != Category.SCAN && HTTP_PORTS.contains(row.port("id.resp_p")));
  }

  /** Malware's calls begin at its victim, and a notice does not show whether they went to a CDN. */
  private static boolean accusesItsSource(Row row, String note, Rule rule) {
    return !ACCUSE_NOBODY.contains(note)
        && !ACCUSE_NOBODY.contains(note.split("::", 2)[0])
        && !rule.isAboutTheVictim()
        && rule.category() != Category.C2
        && !(rule.mayMatchAReflection() && !row.textOr("proto", "tcp").equals("tcp"));
  }
}
