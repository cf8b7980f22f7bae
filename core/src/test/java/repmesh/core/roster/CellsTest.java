package repmesh.core.roster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;

class CellsTest {
  @Property(tries = 50)
  void everySeatIsInOneCellAndCellsAreOfLikeSize(
      @ForAll @Size(min = 4, max = 60) List<@IntRange(min = 1, max = 150) Integer> sites) {
    Roster roster =
        TestRosters.roster(sites.stream().mapToInt(size -> size).toArray()).retire("s0");
    var cells = new Cells(roster);

    var placed = new ArrayList<Integer>();
    for (int cell = 0; cell < cells.count(); cell++) {
      assertThat(cells.members(cell).size()).isBetween(1, 3 * roster.seatCount() / cells.count());
      for (int member : cells.members(cell)) {
        assertThat(cells.cellOf(roster.rows().get(member))).isEqualTo(cell);
        placed.add(member);
      }
    }
    placed.sort(null);
    assertThat(placed).isEqualTo(roster.seats().stream().map(Reporter::number).toList());
  }

  /** An author that has lost its disk waits for its witnesses, so they must be who they were. */
  @Example
  void aNewKeyMovesNoWitnessButItself() {
    Roster before = TestRosters.roster(20, 15, 9);
    Roster after = before.rotate("s3", TestRosters.signer(99).key());
    var old = new Cells(before);
    var cells = new Cells(after);

    for (int log = 4; log < before.seatCount(); log++) {
      for (int cell = 0; cell < old.count(); cell++) {
        assertThat(after.rows().get(cells.witness(cell, log)).seat())
            .isEqualTo(old.witness(cell, log));
      }
    }
  }

  @Example
  void inASmallMeshEveryoneIsACell() {
    assertThat(new Cells(TestRosters.roster(3)).count()).isEqualTo(3);
    assertThat(new Cells(TestRosters.roster(10, 5, 1)).count()).isEqualTo(16);
  }

  @Example
  void aLargeMeshHasAboutFortyCells() {
    int[] uneven = IntStream.rangeClosed(1, 40).map(rank -> 700 / rank).toArray();

    assertThat(new Cells(TestRosters.roster(uneven)).count()).isBetween(35, 45);
  }

  @Example
  void membersShareTheLogsEvenlyAndNoneWitnessesItsOwn() {
    var cells = new Cells(TestRosters.roster(160));
    int[] logs = new int[160];
    for (int log = 0; log < 10_000; log++) {
      int witness = cells.witness(0, log);
      assertThat(witness).isNotEqualTo(log);
      logs[witness]++;
    }

    for (int member : cells.members(0)) {
      assertThat(logs[member]).isBetween(850, 1_150);
    }
  }

  @Example
  void standInsComeInTurnWithTheAuthorLast() {
    var cells = new Cells(TestRosters.roster(160));
    var line = new ArrayList<Integer>();
    for (int i = 0; i <= cells.members(0).size(); i++) {
      line.add(cells.firstInLine(0, 3, member -> !line.contains(member)));
    }

    assertThat(line).doesNotHaveDuplicates().startsWith(cells.witness(0, 3)).endsWith(3, -1);
  }
}
