package repmesh.cli.enrol;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.MalformedException;
import repmesh.core.roster.RefusedException;
import repmesh.core.roster.Roster;
import repmesh.core.roster.Roster.Applicant;
import repmesh.node.config.Address;
import repmesh.node.config.ConfigException;
import repmesh.node.config.TextFile;
import repmesh.sensor.read.Csv;
import tools.jackson.core.JacksonException;
import tools.jackson.dataformat.csv.CsvMapper;
import tools.jackson.dataformat.csv.CsvReadFeature;
import tools.jackson.dataformat.csv.CsvSchema;

/** The founding seats of a mesh, as CSV. */
final class SeatsFile {
  static final String HEADER = "name,site,address,key";

  private static final List<String> COLUMNS = List.of(HEADER.split(","));
  private static final String NO_HEADER =
      "the header must name each of these columns once: " + HEADER;

  private SeatsFile() {}

  static List<Applicant> read(Path file) {
    return TextFile.read("seats", file, SeatsFile::parse);
  }

  private static List<Applicant> parse(String csv) {
    List<String> header = null;
    var seats = new ArrayList<Applicant>();
    int number = 0;
    for (String[] row : rows(csv)) {
      number++;
      if (header == null) {
        List<String> names = Stream.of(row).map(name -> name.toLowerCase(Locale.ROOT)).toList();
        // A title may come first.
        header =
            COLUMNS.stream().allMatch(name -> Collections.frequency(names, name) == 1)
                ? names
                : null;
        ByteReader.require(
            header != null || Stream.of(row).filter(cell -> !cell.isBlank()).count() <= 1,
            NO_HEADER);
      } else if (!String.join("", row).isBlank()) {
        seats.add(seat(header, row, number));
      }
    }
    ByteReader.require(header != null, NO_HEADER);
    return seats;
  }

  private static Applicant seat(List<String> header, String[] row, int number) {
    String name = row[row.length == header.size() ? header.indexOf("name") : 0];
    try {
      ByteReader.require(row.length == header.size(), "a row has as many columns as the header");
      String site = row[header.indexOf("site")];
      String address = row[header.indexOf("address")];
      Roster.checkText("a name", name);
      Roster.checkText("a site", site);
      Address.parse(address);
      Roster.checkText("an address", address);
      return new Applicant(KeyConverter.parse(row[header.indexOf("key")]), name, site, address);
    } catch (MalformedException | RefusedException e) {
      throw new ConfigException("row %d (%s): %s".formatted(number, name, e.getMessage()));
    }
  }

  /** Empty ones too, so that they have the numbers that a spreadsheet shows. */
  private static String[][] rows(String csv) {
    String header =
        csv.lines()
            .filter(line -> COLUMNS.stream().allMatch(line.toLowerCase(Locale.ROOT)::contains))
            .findFirst()
            .orElse("");
    try {
      return CsvMapper.shared()
          .readerFor(String[][].class)
          .with(CsvSchema.emptySchema().withColumnSeparator(Csv.like(header).separator()))
          .with(CsvReadFeature.WRAP_AS_ARRAY)
          .with(CsvReadFeature.TRIM_SPACES)
          .readValue(csv);
    } catch (JacksonException e) {
      throw new ConfigException("bad CSV: " + e.getOriginalMessage());
    }
  }
}
