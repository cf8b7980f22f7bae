package repmesh.core.membership;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.DecodeCache;
import repmesh.core.bytes.Hash;
import repmesh.core.host.Signatures;
import repmesh.core.host.Timing;
import repmesh.core.log.Heartbeat;
import repmesh.core.log.Sections;
import repmesh.core.roster.Reporter;
import repmesh.core.roster.Roster;
import repmesh.core.table.ByReporter;

/** What each key's newest heartbeat says of rosters. */
final class SeatWords {
  private static final class Said {
    long stampMillis;
    final MembershipSection section;

    /** The word of it whose signature has been checked. */
    @Nullable Readiness checked;

    Said(long stampMillis, MembershipSection section) {
      this.stampMillis = stampMillis;
      this.section = section;
    }
  }

  private final Signatures signatures;
  private final ByReporter<Said> byKey = new ByReporter<>();
  private final DecodeCache<MembershipSection> sections =
      new DecodeCache<>(4, MembershipSection::read);

  private @Nullable Heartbeat lastRead;
  private MembershipSection lastSection = MembershipSection.SILENT;

  SeatWords(Signatures signatures) {
    this.signatures = signatures;
  }

  /**
   * Each part of the node asks about a new heartbeat, and seats say the same, so a repeat is not
   * decoded.
   */
  @SuppressWarnings("ReferenceEquality")
  MembershipSection sectionOf(Heartbeat heartbeat) {
    if (heartbeat != lastRead) {
      lastRead = heartbeat;
      lastSection =
          Objects.requireNonNullElse(
              heartbeat.sections().get(Sections.Tag.MEMBERSHIP, sections::read),
              MembershipSection.SILENT);
    }
    return lastSection;
  }

  void loadAhead(IntList keys) {
    byKey.loadAhead(keys, said -> said.stampMillis);
  }

  @SuppressWarnings("ReferenceEquality")
  void heard(Heartbeat heartbeat) {
    int key = heartbeat.reporter();
    Said before = byKey.get(key);
    if (Reporter.isGuest(key)
        || (before != null && heartbeat.stampMillis() <= before.stampMillis)) {
      return;
    }
    MembershipSection section = sectionOf(heartbeat);
    if (before != null && before.section == section) {
      before.stampMillis = heartbeat.stampMillis();
    } else {
      byKey.put(key, new Said(heartbeat.stampMillis(), section));
    }
  }

  /** Whether a heartbeat of that key, of that time or later, passes the test. */
  boolean says(int key, long sinceMillis, Predicate<MembershipSection> test) {
    Said said = byKey.get(key);
    return said != null && said.stampMillis >= sinceMillis && test.test(said.section);
  }

  /** The words that could go into one proof now. Their signatures are not checked yet. */
  List<Readiness> recent(long nowMillis, Function<MembershipSection, @Nullable Readiness> wordIn) {
    long latestMillis = nowMillis + Timing.SPREAD_MILLIS;
    return byKey
        .reporters()
        .boxed()
        .<Readiness>mapMulti((key, words) -> {
          Readiness word = wordIn.apply(Objects.requireNonNull(byKey.get(key)).section);
          if (word != null
              && word.seat() == key
              && word.stampMillis() <= latestMillis
              && word.stampMillis() >= latestMillis - Readiness.WINDOW_MILLIS) {
            words.accept(word);
          }
        })
        .toList();
  }

  /** Checks one of the {@link #recent} words, and forgets its heartbeat if it is false. */
  @SuppressWarnings("ReferenceEquality")
  boolean isSigned(Readiness word, Hash subject, Roster roster) {
    Said said = Objects.requireNonNull(byKey.get(word.seat()));
    if (said.checked == word || word.isSigned(signatures, subject, roster)) {
      said.checked = word;
      return true;
    }
    byKey.remove(word.seat());
    return false;
  }

  /** The subjects have changed. */
  void checkAgain() {
    byKey.values().forEach(said -> said.checked = null);
  }
}
