package repmesh.cli.enrol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.roster.Roster.Applicant;

class SeatsFileTest {
  private static final String KEY =
      "b02bbe7b6d8941a8d5c07171e0bd7730c38b2b0c000fc89b294ad5522a3dfd77";

  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Name,Site,Address,Key\na,oslo,h:1,KEY\n",
        "site,key,name,address\noslo,KEY,a,h:1\n",
        "rack,name,site,address,key,\n7,a,oslo,h:1,KEY,\n",
        "name,site,address,key\n,,,\na,oslo,h:1,KEY\n,,,\n",
        "name;site;address;key\na;oslo;h:1;KEY\n",
        "name\tsite\taddress\tkey\r\n\r\na\toslo\th:1\tKEY\r\n",
        "sep=;\nOur seats;;;\n\nname;site;address;key;note\na;oslo;h:1;KEY;\"a, b;\nc\"\n"
      })
  void aSpreadsheetsExportIsReadByItsColumnsNames(String csv) throws IOException {
    assertThat(read(csv))
        .containsExactly(new Applicant(KeyConverter.parse(KEY), "a", "oslo", "h:1"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "name,site,key", "name,site,address,key,Site", "name;site;key"})
  void aHeaderThatLacksOrRepeatsAColumnIsRefused(String csv) {
    assertThatThrownBy(() -> read(csv)).hasMessageContaining("each of these columns once");
  }

  @Test
  void anUnquotedCommaIsRefusedWithItsSeat() {
    assertThatThrownBy(() -> read("name,address,key,site\na,h:1,KEY,Portland, Maine\n"))
        .hasMessageContaining("row 2 (a): a row has as many columns");
  }

  @ParameterizedTest
  @ValueSource(strings = {"tromsø-1,oslo", "b,tromsø", ",oslo"})
  void aBadNameOrSiteIsRefusedWithTheRowThatASpreadsheetShows(String cells) {
    assertThatThrownBy(() -> read("name,site,address,key\na,oslo,h:1,KEY\n\n" + cells + ",h:2,KEY"))
        .hasMessageContainingAll("row 4 (", "printable ASCII");
  }

  private List<Applicant> read(String csv) throws IOException {
    return SeatsFile.read(Files.writeString(folder.resolve("seats.csv"), csv.replace("KEY", KEY)));
  }
}
