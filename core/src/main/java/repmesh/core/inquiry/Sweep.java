package repmesh.core.inquiry;

import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import repmesh.core.host.Self;
import repmesh.core.log.Header;
import repmesh.core.log.Page;
import repmesh.core.log.Prefix;
import repmesh.core.roster.Cells;
import repmesh.core.wire.Message.Found;
import repmesh.core.wire.Message.Search;

/** One round of an inquiry: has one witness of each log follow its lead, slice by slice. */
final class Sweep {
  /**
   * They try four witnesses of a log or five. If a fifth of the seats lie, 1 log in 600 has none
   * honest.
   */
  static final int ROUNDS = 5;

  /** Bounds what a witness gains by answering slowly, or for ever. */
  private static final long LIMIT_MILLIS = 120_000;

  private static final int BEGUN_PER_TICK = 128;

  /** Hears of each statement, once its seal has been checked. */
  interface Finder {
    void found(Lead lead, Statement said, Page page);
  }

  private final Means means;
  private final Self self;
  private final Prefix prefix;
  private final int round;
  private final List<Lead> leads;
  private final Finder finder;
  private final long deadlineMillis;
  private final Set<Lead> searchedThrough = new HashSet<>();
  private int begun;
  private int ended;
  private boolean stopped;

  Sweep(Means means, Prefix prefix, int round, List<Lead> leads, Finder finder) {
    this.means = means;
    this.self = means.self();
    this.prefix = prefix;
    this.round = round;
    this.leads = leads;
    this.finder = finder;
    this.deadlineMillis = self.uptimeMillis() + LIMIT_MILLIS;
  }

  /** Sets off on more of the leads. Called once a tick. */
  void begin() {
    for (int left = BEGUN_PER_TICK; left > 0 && begun < leads.size() && !stopped; left--) {
      new Trail(leads.get(begun++)).ask(0);
    }
  }

  List<Lead> leads() {
    return leads;
  }

  /** How many leads need no more waiting for. */
  int ended() {
    return ended;
  }

  boolean isOver() {
    return stopped || ended == leads.size() || self.uptimeMillis() >= deadlineMillis;
  }

  void stop() {
    stopped = true;
  }

  /** Whether the witness says that it read every page of the lead. */
  boolean searchedThrough(Lead lead) {
    return searchedThrough.contains(lead);
  }

  /** Cells that are next to each other share a site, and so its outage or its capture. */
  private int witness(Lead lead) {
    Cells cells = self.directory().witnessGroups();
    int log = lead.log().number();
    int stride = Math.max(1, cells.count() / ROUNDS);
    int step = round * stride;
    if (!lead.counted() && self.roster().seatCount() <= self.profile().mostSeatsToDial()) {
      // The node's own cell is last, for when no other is within reach.
      step = round == ROUNDS - 1 ? 0 : step + log;
    }
    return cells.witness((self.witnessGroup() + step) % cells.count(), log);
  }

  /** One lead being followed: through its own stretch, and then, if that is empty, further back. */
  private final class Trail {
    private final Lead lead;
    private final int witness;
    private boolean isLookingBack;
    private boolean isWhole = true;
    private boolean hasFound;
    private boolean hasJustAnswered;

    Trail(Lead lead) {
      this.lead = lead;
      this.witness = witness(lead);
    }

    void ask(long fromPage) {
      long sinceMillis = lead.sinceMillis() - (isLookingBack ? lead.lookBackMillis() : 0);
      long untilMillis = isLookingBack ? lead.sinceMillis() - 1 : lead.untilMillis();
      // A witness cannot tell a log that has ended from one that it lacks the end of.
      Header head = means.heads().apply(lead.log().number());
      untilMillis = head.number() == 0 ? untilMillis : Math.min(untilMillis, head.stampMillis());
      if (untilMillis < Math.max(0, sinceMillis)) {
        stretchEnded();
        return;
      }
      var search =
          new Search(
              self.random().nextLong(),
              lead.log().number(),
              prefix,
              lead.attack(),
              Math.max(0, sinceMillis),
              untilMillis,
              fromPage);
      means
          .errands()
          .add(witness, new Errands.Errand(search, () -> !stopped, found -> take(search, found)));
    }

    private void take(Search search, @Nullable Found found) {
      if (found == null && hasJustAnswered) {
        // A busy witness drops a search, and the next round would read the whole stretch again.
        hasJustAnswered = false;
        ask(search.fromPage());
        return;
      }
      if (found == null) {
        ended++;
        return;
      }
      hasJustAnswered = true;
      Page page = found.page();
      if (page != null) {
        Optional<Statement> said = Statement.answering(search, page);
        said.ifPresent(statement -> finder.found(lead, statement, page));
        hasFound |= said.isPresent();
      }
      isWhole &= found.whole();
      if (found.nextPage() == 0 || (isLookingBack && hasFound)) {
        stretchEnded();
      } else {
        ask(found.nextPage());
      }
    }

    private void stretchEnded() {
      if (!isLookingBack && isWhole && !hasFound && lead.lookBackMillis() > 0) {
        isLookingBack = true;
        ask(0);
        return;
      }
      if (isWhole) {
        searchedThrough.add(lead);
      }
      ended++;
    }
  }
}
