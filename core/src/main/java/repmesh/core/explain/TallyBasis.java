package repmesh.core.explain;

import java.util.List;
import org.jspecify.annotations.Nullable;
import repmesh.core.roster.Roster;
import repmesh.core.roster.Rules;
import repmesh.core.roster.SignedRoster;

/**
 * The seats and the rules by which some verdicts are added up.
 *
 * @param former that roster as it was signed, if it is not the one in force now
 * @param known whether these were the seats at the verdicts' time. If not, they are today's
 */
public record TallyBasis(Roster roster, Rules rules, @Nullable SignedRoster former, boolean known) {
  double support(List<Exhibit> exhibits, boolean attack) {
    return Exhibit.support(exhibits, attack, roster.seatCount());
  }
}
