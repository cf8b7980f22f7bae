package repmesh.core.migration;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import repmesh.core.bytes.Hash;
import repmesh.core.log.Head;
import repmesh.core.log.Page;
import repmesh.core.log.PageHeader;
import repmesh.core.log.StoredPage;
import repmesh.core.roster.Directory;
import repmesh.core.roster.Holders;
import repmesh.core.roster.RefusedException;
import repmesh.core.roster.Reporter;
import repmesh.core.roster.Roster;
import repmesh.core.roster.Verifier;

/**
 * Merges the nodes' heads. It takes each log's highest, but only if every other is shown below it.
 * No number of files outvotes another: a thief's can be most of those that have a log.
 */
public final class HeadsMerge {
  private static final int MOST_NAMES = 5;

  /** The files that end a log with one head, and the hashes that they show from there down. */
  private record Branch(
      PageHeader top, List<StoredPage> lastPages, Map<Long, Hash> hashes, List<String> files) {
    boolean has(Head head) {
      return head.hash().equals(hashes.get(head.number()));
    }
  }

  private final Directory seats;
  private final Verifier verifier;
  private final Map<Integer, List<Branch>> branches = new TreeMap<>();
  private final Map<Integer, String> fileOfNode = new TreeMap<>();

  /** One file may have a page with the requests that another lacks. */
  private final Map<Head, StoredPage> wholePages =
      new TreeMap<>(Comparator.comparing(Head::hash, (a, b) -> a.compareBytes(b)));

  private final Map<Hash, Page> uncounted = new TreeMap<>((a, b) -> a.compareBytes(b));
  private final OldFindings findings = new OldFindings();

  public HeadsMerge(Roster roster, Verifier verifier) {
    this.seats = new Directory(roster);
    this.verifier = verifier;
  }

  /** Throws {@code RefusedException} if the file is not an honest node's of this mesh. */
  public void add(String file, NodeHeads heads) {
    RefusedException.unless(
        heads.mesh().equals(seats.roster().meshId()), file + " is of another mesh");
    String earlier = fileOfNode.put(heads.node(), file);
    RefusedException.unless(
        earlier == null, "%s and %s name the same node; leave one out".formatted(earlier, file));
    Reporter node = seats.find(heads.node());
    if (node != null && node.isSeated()) {
      findings.add(heads.findings());
    }
    for (Page page : heads.uncounted()) {
      if (uncounted.putIfAbsent(page.head().hash(), page) == null) {
        requireSigned(
            page.header().isLegacy()
                && page.signed().isGenuine(seats, seats.roster().meshId(), verifier),
            file,
            page.reporter());
      }
    }
    for (NodeHeads.Chain chain : heads.chains()) {
      requireSigned(chain.isGenuine(seats, verifier), file, chain.log());
      Reporter author = seats.find(chain.log());
      // Version 9 has closed such a log, so only a thief can have added to it.
      if (author != null && author.retired() && !chain.top().isLegacy()) {
        continue;
      }
      Branch branch = branchOf(chain);
      branch.files.add(file);
      chain.lastPages().stream()
          .filter(StoredPage::isWhole)
          .forEach(it -> wholePages.put(it.page().head(), it));
      for (PageHeader header : chain.headers()) {
        branch.hashes.put(header.number() - 1, header.previous());
      }
    }
  }

  private void requireSigned(boolean isSigned, String file, int log) {
    RefusedException.unless(
        isSigned,
        "%s has pages of %s that no key of this roster has signed; give the newest roster, or leave the file out"
            .formatted(file, nameOf(log)));
  }

  /** The seats that have given no file. */
  public List<String> absentSeats() {
    return absent().map(Reporter::name).toList();
  }

  private Stream<Reporter> absent() {
    return seats.roster().seats().stream().filter(seat -> !fileOfNode.containsKey(seat.number()));
  }

  /** Whether those could have all the honest copies of a page that the marks do not cover. */
  public boolean mayLackPages() {
    return absentSeats().size() >= Holders.HONEST_COPIES
        && !Migration.isMajorityEnough(seats.roster());
  }

  /**
   * Throws {@code RefusedException} if two files may be on different branches of a log.
   *
   * @param split the logs that are to end at the last page that all their branches share
   */
  public MergedHeads result(Set<Integer> split) {
    var ends = new ArrayList<MergedHeads.End>();
    branches.forEach((log, all) -> ends.add(endOf(log, joined(all), split.contains(log))));
    return new MergedHeads(
        seats.roster().meshId(),
        ends,
        findings.reachedBy(seats.roster().liarsAtMost() + 1),
        List.copyOf(uncounted.values()),
        absent().map(Reporter::number).toList());
  }

  private Branch branchOf(NodeHeads.Chain chain) {
    List<Branch> known = branches.computeIfAbsent(chain.log(), _ -> new ArrayList<>());
    Head head = chain.top().head();
    for (Branch branch : known) {
      if (branch.top.head().equals(head)) {
        return branch;
      }
    }
    var hashes = new TreeMap<>(Map.of(head.number(), head.hash()));
    known.add(new Branch(chain.top(), chain.lastPages(), hashes, new ArrayList<>()));
    return known.getLast();
  }

  /** The highest first, each with those that are shown below it. */
  private static List<Branch> joined(List<Branch> all) {
    var apart = new ArrayList<Branch>();
    for (Branch next :
        all.stream().sorted(Comparator.comparingLong(it -> -it.top.number())).toList()) {
      Branch above = apart.stream().filter(it -> it.has(next.top.head())).findFirst().orElse(null);
      if (above == null) {
        apart.add(
            new Branch(
                next.top, next.lastPages, new TreeMap<>(next.hashes), new ArrayList<>(next.files)));
      } else {
        above.hashes.putAll(next.hashes);
        above.files.addAll(next.files);
      }
    }
    return apart;
  }

  private MergedHeads.End endOf(int log, List<Branch> apart, boolean maySplit) {
    Branch highest = apart.getFirst();
    boolean isOld = apart.stream().allMatch(it -> it.top.isLegacy());
    if (apart.size() == 1) {
      List<StoredPage> lastPages =
          highest.lastPages.stream()
              .map(it -> wholePages.getOrDefault(it.page().head(), it))
              .toList();
      return new MergedHeads.End(log, highest.top.head(), isOld, false, lastPages);
    }
    RefusedException.unless(
        maySplit,
        "the log of %s ends %s, and these are not shown to be one chain. Leave out the files of nodes that lie or were long down. If its key has forked, add --split %d"
            .formatted(
                nameOf(log),
                apart.stream().map(HeadsMerge::describe).collect(Collectors.joining(", and ")),
                log));
    Head shared =
        highest.hashes.entrySet().stream()
            .map(it -> new Head(it.getKey(), it.getValue()))
            .filter(head -> apart.stream().allMatch(it -> it.has(head)))
            .max(Comparator.comparingLong(Head::number))
            .orElse(Head.NONE);
    return new MergedHeads.End(log, shared, isOld, true, List.of());
  }

  private static String describe(Branch branch) {
    List<String> files = branch.files;
    return "at page %d in %s%s"
        .formatted(
            branch.top.number(),
            String.join(", ", files.subList(0, Math.min(MOST_NAMES, files.size()))),
            files.size() > MOST_NAMES ? " and " + (files.size() - MOST_NAMES) + " more" : "");
  }

  private String nameOf(int log) {
    return seats.find(log) == null ? "reporter " + log : seats.get(log).name();
  }
}
