package repmesh.core.inquiry;

import java.util.Arrays;
import java.util.HashSet;
import java.util.stream.Stream;
import repmesh.core.inquiry.Inquiries.Question;
import repmesh.core.log.Kind;
import repmesh.core.log.Page;
import repmesh.core.log.Prefix;
import repmesh.core.roster.Seats;

/**
 * What one question costs a simulated mesh of 40 sites, at 150 verdicts a second a seat. Arguments:
 * the seats, and the share of them that accuse.
 */
final class InquiryCost {
  private InquiryCost() {}

  public static void main(String[] args) {
    int seats = Integer.parseInt(args[0]);
    int[] sites = new int[40];
    Arrays.fill(sites, seats / sites.length);
    var mesh = new Witnesses(Seats.roster(sites), 300);
    Prefix prefix = Prefix.parse("198.51.100.0/24");
    mesh.say(Kind.ATTACK, prefix, 100, 0, (int) (seats * Double.parseDouble(args[1])));
    for (int warming = 0; warming < 5; warming++) {
      measure("live", mesh, prefix);
    }
    mesh.pass(65 * 60_000);
    measure("held", mesh, prefix);
  }

  private static void measure(String name, Witnesses mesh, Prefix prefix) {
    mesh.asked.clear();
    mesh.receivedBytes = 0;
    mesh.library.readBytes = 0;
    long startMillis = mesh.uptimeMillis();
    long startNanos = System.nanoTime();
    var question = new Question(prefix, true, true);
    mesh.inquiries.ask(question, () -> false, _ -> {});
    long beginNanos = System.nanoTime() - startNanos;
    Explanation why = mesh.why(question);
    System.out.printf(
        "%s: %d verdicts in %.1f s; %d searches at %d witnesses read %.1f MB, and sent %.1f MB;"
            + " pages %.1f MB; on this machine %.1f ms to begin, %.1f s in all%n",
        name,
        why.exhibits().size(),
        (mesh.uptimeMillis() - startMillis) / 1e3,
        mesh.asked.size(),
        new HashSet<>(mesh.asked).size(),
        mesh.library.readBytes / 1e6,
        mesh.receivedBytes / 1e6,
        why.exhibits().stream()
                .flatMap(each -> Stream.ofNullable(each.page()))
                .mapToInt(Page::weight)
                .sum()
            / 1e6,
        beginNanos / 1e6,
        (System.nanoTime() - startNanos) / 1e9);
  }
}
