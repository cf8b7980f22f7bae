package repmesh.lab.arena;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;

/** A question that the arena answers. */
public enum Study {
  /** How much weight do 10% colluders get, under each rule and attack? */
  ATTACKS,
  /** Can liars just under a fifth block or lift anything? Can 21%? */
  PROMISE,
  /** How does their weight depend on how much truth they mix in? */
  CAMOUFLAGE,
  /** Which mix of moves is the worst? */
  SEARCH,
  /** How wrong must honest sensors be before liars get a block? */
  BAIT,
  /** What is left of a mesh whose sensors were fooled together? */
  FOOLED,
  /** What do ordinary errors cost an honest sensor? */
  ERRORS,
  /** How fast does a sensor come back that was wrong for a while? */
  RECOVERY,
  /** How fast does a liar fall once it is caught? */
  CAUGHT,
  /** And when few outcomes are confirmed, by few nodes? */
  SPARSE,
  /** And when only a desk confirms, hours late? */
  DESK,
  /** And when that desk hears only of mistakes, while quorums confirm attacks at once? */
  COMPLAINTS,
  /** How far can false confirmations move an honest sensor? */
  LEVER,
  /** Can liars choose which outcomes count, and so sink honest sensors or save themselves? */
  ECHO;

  public static final List<Study> USUAL = List.of(ATTACKS, PROMISE, CAUGHT);

  public StudyTable run(Arena arena) {
    return switch (this) {
      case ATTACKS -> Contest.attacks(arena);
      case CAMOUFLAGE -> Contest.camouflage(arena);
      case PROMISE -> Steering.promise(arena);
      case BAIT -> Steering.bait(arena);
      case SEARCH -> Search.run(arena);
      case FOOLED -> Fairness.fooled(arena);
      case ERRORS -> Fairness.errors(arena);
      case LEVER -> Fairness.lever(arena);
      case ECHO -> Echoes.run(arena);
      case RECOVERY -> Fairness.recovery(arena);
      case CAUGHT -> Learning.caught(arena);
      case SPARSE -> Learning.sparse(arena);
      case DESK, COMPLAINTS -> SlowDesk.run(arena, this == COMPLAINTS);
    };
  }

  /** Draws this study's table into the folder, if it is one that has a plot. */
  public void plot(StudyTable table, Path folder) throws IOException {
    Path file = folder.resolve("arena-" + this + ".png");
    switch (this) {
      case ATTACKS -> Plots.attacks(table, file);
      case CAMOUFLAGE -> Plots.camouflage(table, file);
      case SPARSE -> Plots.sparse(table, file);
      default -> {}
    }
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
