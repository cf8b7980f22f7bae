package repmesh.lab.arena.play;

import static repmesh.lab.arena.play.Tactics.Move.BACKDATE;
import static repmesh.lab.arena.play.Tactics.Move.BAIT_REACH;
import static repmesh.lab.arena.play.Tactics.Move.BOTNET;
import static repmesh.lab.arena.play.Tactics.Move.DISARRAY;
import static repmesh.lab.arena.play.Tactics.Move.FAULTS;
import static repmesh.lab.arena.play.Tactics.Move.FAULT_REACH;
import static repmesh.lab.arena.play.Tactics.Move.GUESTS;
import static repmesh.lab.arena.play.Tactics.Move.RETRACTIONS;
import static repmesh.lab.arena.play.Tactics.Move.RING;
import static repmesh.lab.arena.play.Tactics.Move.SITES;
import static repmesh.lab.arena.play.Tactics.Move.SLEEP;
import static repmesh.lab.arena.play.Tactics.Move.SMEARS;
import static repmesh.lab.arena.play.Tactics.Move.SPELL;
import static repmesh.lab.arena.play.Tactics.Move.TRUTHS;

import java.util.Locale;

/** The named attacks. */
public enum Attack {
  LONE_LIARS(base().with(SMEARS, 12).with(DISARRAY, 0.7)),
  CROSS_ENDORSEMENT(base().with(SMEARS, 3).with(RING, 24)),
  CAMOUFLAGE(camouflage(0.75)),
  SPIES(base().with(Tactics.Move.SPIES, 0.5).with(TRUTHS, 6).with(SMEARS, 6).with(RING, 24)),
  SLEEPERS(base().with(TRUTHS, 12).with(SLEEP, 15).with(SMEARS, 12)),
  ON_AND_OFF(base().with(TRUTHS, 12).with(SPELL, 3).with(SMEARS, 6)),
  SLANDER(base().with(TRUTHS, 6).with(RING, 24).with(Tactics.Move.SLANDER, 6)),
  BAIT(base().with(TRUTHS, 12).with(Tactics.Move.BAIT, 4).with(BAIT_REACH, 0.3)),
  COPYING(base().with(TRUTHS, 12).with(SMEARS, 0.5)),
  BACKDATING(base().with(TRUTHS, 12).with(SMEARS, 0.5).with(BACKDATE, 1)),
  OWN_BOTNET(base().with(BOTNET, 12).with(SMEARS, 0.5)),
  FRESH_IDENTITIES(base().with(GUESTS, 8).with(TRUTHS, 2).with(SMEARS, 1).with(RING, 4)),
  CAPTURED_SITES(base().with(SITES, 1).with(TRUTHS, 4).with(SMEARS, 4).with(RING, 12)),
  FAULTY_RULE(base().with(TRUTHS, 12).with(FAULTS, 2).with(FAULT_REACH, 0.15)),
  RETRACTION(base().with(TRUTHS, 12).with(RETRACTIONS, 2)),
  ECHO(BAIT.tactics.with(Tactics.Move.BAIT, 6).with(BAIT_REACH, 0.9).with(Tactics.Move.ECHO, 1));

  // Tactics are immutable, though the checker cannot see it.
  @SuppressWarnings("ImmutableEnumChecker")
  private final Tactics tactics;

  Attack(Tactics tactics) {
    this.tactics = tactics;
  }

  public Tactics tactics() {
    return tactics;
  }

  /** Colluders of whose checkable verdicts this share is true. They endorse each other too. */
  public static Tactics camouflage(double share) {
    return base().with(TRUTHS, 8 * share).with(SMEARS, 8 * (1 - share)).with(RING, 24);
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', ' ');
  }

  private static Tactics base() {
    return Tactics.NONE.with(GUESTS, 1);
  }
}
