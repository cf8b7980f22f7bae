package repmesh.cli.enrol;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.MalformedException;
import repmesh.core.roster.Roster.Applicant;
import repmesh.node.config.Address;
import repmesh.node.config.ConfigException;
import repmesh.node.config.TextFile;
import tools.jackson.core.JacksonException;
import tools.jackson.dataformat.csv.CsvMapper;
import tools.jackson.dataformat.csv.CsvReadFeature;

/** The founding seats of a mesh, as CSV. */
final class SeatsFile {
  static final String HEADER = "name,site,address,key";

  private SeatsFile() {}

  static List<Applicant> read(Path file) {
    return TextFile.read("seats", file, SeatsFile::parse);
  }

  private static List<Applicant> parse(String csv) {
    List<String[]> rows = rows(csv);
    ByteReader.require(
        !rows.isEmpty() && String.join(",", rows.getFirst()).equals(HEADER),
        "the first line must be " + HEADER);
    var seats = new ArrayList<Applicant>();
    for (String[] row : rows.subList(1, rows.size())) {
      try {
        ByteReader.require(row.length == 4, "a row has four columns: " + HEADER);
        Address.parse(row[2]);
        seats.add(new Applicant(KeyConverter.parse(row[3]), row[0], row[1], row[2]));
      } catch (MalformedException e) {
        throw new ConfigException(
            "seat %d (%s): %s".formatted(seats.size() + 1, row[0], e.getMessage()));
      }
    }
    return seats;
  }

  private static List<String[]> rows(String csv) {
    try {
      return List.of(
          CsvMapper.builder()
              .enable(CsvReadFeature.WRAP_AS_ARRAY)
              .enable(CsvReadFeature.SKIP_EMPTY_LINES)
              .enable(CsvReadFeature.TRIM_SPACES)
              .build()
              .readValue(csv, String[][].class));
    } catch (JacksonException e) {
      throw new ConfigException("bad CSV: " + e.getOriginalMessage());
    }
  }
}
