package repmesh.cli.enrol;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.MalformedException;
import repmesh.core.roster.Key;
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
    List<String[]> rows =
        rows(csv).stream().filter(row -> !String.join("", row).isBlank()).toList();
    List<String> header =
        rows.stream()
            .limit(1)
            .flatMap(Stream::of)
            .map(name -> name.toLowerCase(Locale.ROOT))
            .toList();
    ByteReader.require(
        Stream.of(HEADER.split(",")).allMatch(name -> Collections.frequency(header, name) == 1),
        "the first line must name each of these columns once, with commas between: " + HEADER);
    var seats = new ArrayList<Applicant>();
    for (String[] row : rows.subList(1, rows.size())) {
      String name = row[row.length == header.size() ? header.indexOf("name") : 0];
      try {
        ByteReader.require(
            row.length == header.size(), "a row has as many columns as the first line");
        String address = row[header.indexOf("address")];
        Address.parse(address);
        Key key = KeyConverter.parse(row[header.indexOf("key")]);
        seats.add(new Applicant(key, name, row[header.indexOf("site")], address));
      } catch (MalformedException e) {
        throw new ConfigException(
            "seat %d (%s): %s".formatted(seats.size() + 1, name, e.getMessage()));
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
