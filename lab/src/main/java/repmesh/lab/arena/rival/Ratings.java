package repmesh.lab.arena.rival;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.lab.arena.play.HeardPage;

/** How often each confirmer found each seat right and wrong: the input that all rivals share. */
final class Ratings {
  /** By confirmer, then by seat. */
  final char[][] right;

  final char[][] wrong;

  /** Each minute's totals by seat, over all confirmers. */
  final List<Totals> minutes = new ArrayList<>();

  record Totals(int[] right, int[] wrong) {}

  private record Claim(Prefix prefix, boolean attack) {}

  Ratings(int seats) {
    right = new char[seats][seats];
    wrong = new char[seats][seats];
  }

  int seats() {
    return right.length;
  }

  /** Takes a minute's pages. A confirmation rates the verdicts that come before it in the list. */
  void rate(List<HeardPage> pages) {
    var totals = new Totals(new int[seats()], new int[seats()]);
    Map<Claim, IntArrayList> claimants = new HashMap<>();
    for (HeardPage page : pages) {
      if (page.seat() >= seats()) {
        continue;
      }
      for (Entry item : page.entries()) {
        boolean attack = item.kind() == Kind.ATTACK || item.kind() == Kind.CONFIRM_ATTACK;
        IntArrayList agreeing = on(claimants, new Claim(item.prefix(), attack));
        if (item.kind().isVerdict()) {
          agreeing.add(page.seat());
        } else {
          rate(page.seat(), agreeing, right, totals.right());
          rate(
              page.seat(), on(claimants, new Claim(item.prefix(), !attack)), wrong, totals.wrong());
        }
      }
    }
    minutes.add(totals);
  }

  private static IntArrayList on(Map<Claim, IntArrayList> claimants, Claim claim) {
    return claimants.computeIfAbsent(claim, _ -> new IntArrayList());
  }

  private static void rate(int confirmer, IntArrayList seats, char[][] counts, int[] totals) {
    for (int i = 0; i < seats.size(); i++) {
      int seat = seats.getInt(i);
      if (seat != confirmer) {
        counts[confirmer][seat]++;
        totals[seat]++;
      }
    }
  }
}
