package repmesh.sensor.read;

import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import repmesh.core.log.entry.Category;

/**
 * What an IDS rule means, as far as its class and its name tell. The words are those that the
 * authors of public rule sets use; journal/whom-an-alert-accuses.md has how they were chosen.
 */
final class Rule {
  private record Kind(Category category, Predicate<String> words) {}

  private static final Pattern PUNCTUATION = Pattern.compile("[^a-z0-9]+");
  private static final String FAMILY = "^(et|etpro|gpl) ";

  private static final Kind BRUTEFORCE =
      new Kind(
          Category.BRUTEFORCE,
          words(
              "brute|password guess|login fail|failed login|default user|suspicious user(?! agent)"));
  private static final Kind SCAN_FAMILY = new Kind(Category.SCAN, words(FAMILY + "scan"));
  private static final Kind RECONNAISSANCE =
      new Kind(Category.SCAN, words("information leak|recon"));
  private static final List<Kind> KINDS =
      List.of(
          BRUTEFORCE,
          new Kind(Category.C2, words("command and control|cnc|c2\\b|trojan|malware|botnet")),
          new Kind(Category.DDOS, words("denial of service|d?dos\\b|flood")),
          new Kind(Category.SCAN, words("(port)?scan")),
          new Kind(Category.SPAM, words("spam(?!haus)")),
          new Kind(
              Category.EXPLOIT,
              words(
                  "exploit|privilege gain|web application attack|vulnerable web|injection",
                  "shellcode|executable code|traversal|overflow|attack response|heartbeat attack",
                  "site exec|cve\\b")));

  private static final Predicate<String> INFORMING_FAMILY =
      words(
          "^suricata |^policy |^pua |^app detect |^file identify ",
          // A fingerprint of TLS names a library, which a CDN or a crawler may use too.
          "ja[34]s?\\b",
          FAMILY + "(info|icmp info|policy|hunting|chat|games|p2p|tor|ja3|adware|inappropriate) ",
          FAMILY + "(dyn dns|file sharing|remote access|ta abused|user agents|deleted|retired) ");
  private static final Predicate<String> INFORMING_CLASS =
      words(
          "not suspicious|privacy violation|policy violation|inappropriate|external ip address",
          "unwanted program|generic icmp|tcp connection was|currency mining");
  private static final Predicate<String> UNSURE_CLASS =
      words(
          "potentially bad|unknown traffic|misc activity|protocol command decode|unusual port",
          "suspicious (string|filename)|non standard protocol|rpc query");

  /** A few bytes that any large download holds by chance, a ping, or one mistyped password. */
  private static final Predicate<String> EVERYDAY =
      words(
          FAMILY + "shellcode|^indicator (shellcode|obfuscation)|scan (icmp )?ping",
          "log[io]n fail|failed log[io]n|bad login");

  private static final Predicate<String> USER_AGENT = words("user ?agent|ua\\b");

  /** What only an attacker or a pentester runs. Any other program has honest users. */
  private static final Predicate<String> ATTACK_TOOL =
      words(
          "nmap|sql|nikto|masscan|zgrab|zmap|nessus|openvas|acunetix|nuclei|wpscan|zmeu|morfeus",
          "dirbuster|gobuster|hydra|havij|w3af|fuzz|scanner|vuln|inject|exploit");

  private static final Predicate<String> REPEATED = words("brute|multiple|repeated|excessive|many");
  private static final Predicate<String> COMPROMISE = words("attack response");
  private static final Predicate<String> CONTROL =
      words(
          "command and control|cnc|c2\\b|c c\\b|check ?in\\b|beacon|keep ?alive|exfil",
          "reverse (shell|https?|tcp)|cert(ificate)?\\b");
  private static final Predicate<String> NOT_THE_CONTROLLER =
      words(
          // The rule knows a name, and any number of names share an address.
          "domain|sni\\b|dns|doh\\b|host ?(name|header)|fronting",
          // What malware does at honest sites.
          "connectivity|(internet|connection|ip|ip address|time) (check|lookup|test)|external ip",
          "check(ing)? (internet|ip)|geo ?(ip|loc)|sinkhol|legit|abused|compromised|prox(y|ies)",
          "telegram|discord|slack|paste|github|gitlab|dropbox|google|gmail|twitter|steam|onedrive",
          "cloudflare|cloudfront|azure|amazon|aws\\b|ngrok|cdn|tor\\b|tor2web|onion|p2p",
          "irc|smtp|e?mail|ftp|xmpp|jabber|mqtt|stun\\b",
          // What it does to its next victim.
          "attempt|scan|exploit|cve\\b|web ?shell|spread|propagat|lateral|smb",
          "possibl|potential|suspicious|suspected");
  private static final Predicate<String> SUCCESS =
      words("success|heartbleed|(return|retriev|responding).*(cred|password|hash)");
  private static final Predicate<String> SHOWN_TO_ANY_VISITOR =
      words(
          "accessed on|hosted|landing|phish|page|title|footer|banner|index of|error|forbidden",
          "weak|compromised|ransom|defac|(web|php) ?shell|obfuscat|script");
  private static final Predicate<String> SENT_FOR_ANOTHER =
      words(
          "csrf|xsrf|cross site request|phish|exploit kit|web client|^browser ", "sni\\b|skimmer");
  private static final Predicate<String> REFLECTION =
      words("amplif|reflect|drdos|respon|reply|spoof|backscatter|unreachable");
  private static final Predicate<String> ON_THE_MAIL_SERVER =
      words(
          "exim|postfix|sendmail|opensmtpd|helo|ehlo|expn|vrfy|rcpt|auth\\b|starttls|relay",
          "heartbleed");
  private static final Predicate<String> OF_THE_VICTIM = words("victim|vulnerable|unpatched");

  private final String ruleClass;
  private final String name;
  private final Category category;

  /** A rule's class outranks its name, except that no class tells of guessing or of most scans. */
  Rule(String ruleClass, String name) {
    this.ruleClass = plain(ruleClass);
    this.name = plain(name);
    this.category =
        first(List.of(BRUTEFORCE, SCAN_FAMILY), this.name)
            .or(() -> first(KINDS, this.ruleClass))
            .or(() -> first(KINDS, this.name))
            .or(() -> first(List.of(RECONNAISSANCE), this.ruleClass))
            .orElse(Category.OTHER);
  }

  Category category() {
    return category;
  }

  /** It reports what honest hosts do too: a download, a chat, an odd packet. */
  boolean onlyInforms() {
    return INFORMING_FAMILY.test(name) || INFORMING_CLASS.test(ruleClass);
  }

  /** It finds something unusual, and names no attack. */
  boolean isVague() {
    return (EVERYDAY.test(name) && !REPEATED.test(name))
        || (category == Category.OTHER && UNSURE_CLASS.test(ruleClass))
        || ((category == Category.SCAN || category == Category.OTHER)
            && USER_AGENT.test(name)
            && !ATTACK_TOOL.test(name));
  }

  /** It counts a client's tries, whichever end's packet it matches. */
  boolean countsTries() {
    return category == Category.BRUTEFORCE || SCAN_FAMILY.words().test(name);
  }

  /** It matches what follows a break-in, such as the output of a shell. */
  boolean showsACompromise() {
    return COMPROMISE.test(name);
  }

  /** It matches the talk between malware and whoever controls it. */
  boolean showsControl() {
    return category == Category.C2 && (CONTROL.test(name) || CONTROL.test(ruleClass));
  }

  /** The server may be a site that malware only uses, or its next victim. */
  boolean mayMatchAnHonestServer() {
    return NOT_THE_CONTROLLER.test(name);
  }

  /** It matches the answer to an exploit that worked. */
  boolean showsASuccess() {
    return category == Category.EXPLOIT && SUCCESS.test(name);
  }

  /** It matches an answer that a crawler or a customer would get too. */
  boolean mayMatchAnyVisitorsAnswer() {
    return SHOWN_TO_ANY_VISITOR.test(name);
  }

  /** It matches a request that a deceived browser sends. */
  boolean mayMatchADeceivedClient() {
    return SENT_FOR_ANOTHER.test(name);
  }

  /** Without a handshake, such a packet is a reflector's, or has its victim for a source. */
  boolean mayMatchAReflection() {
    return category == Category.DDOS || REFLECTION.test(name);
  }

  /** It is about the SMTP dialogue, and not about a message that any relay would pass on. */
  boolean isAboutTheMailServer() {
    return countsTries() || ON_THE_MAIL_SERVER.test(name);
  }

  boolean isAboutTheVictim() {
    return OF_THE_VICTIM.test(name);
  }

  private static Optional<Category> first(List<Kind> kinds, String text) {
    return kinds.stream().filter(kind -> kind.words().test(text)).map(Kind::category).findFirst();
  }

  /** Finds a word that begins with one of the alternatives. */
  private static Predicate<String> words(String... alternatives) {
    return Pattern.compile("(?<![a-z0-9])(?:" + String.join("|", alternatives) + ")").asPredicate();
  }

  private static String plain(String text) {
    return PUNCTUATION.matcher(text.toLowerCase(Locale.ROOT)).replaceAll(" ");
  }
}
