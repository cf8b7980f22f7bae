package repmesh.cli.operate;

import java.io.IOException;
import java.io.PrintWriter;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import repmesh.cli.client.NodeClient;
import repmesh.cli.client.RunningNode;
import repmesh.cli.print.Progress;
import repmesh.cli.print.Result;
import repmesh.cli.print.Show;
import repmesh.core.log.entry.Prefix;
import repmesh.node.config.RosterFile;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** {@code repmesh log}: what a reporter has said. Entries are printed as they come. */
@Command(
    name = "log",
    description = "Show the entries of any reporter's log, fetched and verified.",
    footerHeading = "%nExamples:%n",
    footer = {
      "  repmesh log                     the last 20 entries of the node's own log",
      "  repmesh log sensor-7 --from 1200 --limit 50",
      "  repmesh log sensor-7 --prefix 198.51.100.0/24 --since 7d",
      "  repmesh log sensor-7 --all --json > sensor-7.json"
    })
public final class LogCommand implements Callable<Integer> {
  private static final int BATCH = 10_000;
  private static final String ROW = "%-10s  %-14s  %-10s  %-10s  %-20s  %s%n";

  private static final Pattern STOPPED_AT = Pattern.compile("entry ([0-9]{1,18})");
  private static final Pattern EXPIRED_THROUGH = Pattern.compile("entries up to ([0-9]{1,18})");

  @Spec private CommandSpec command;

  @Parameters(
      arity = "0..1",
      paramLabel = "REPORTER",
      description = "A name or an id; for a retired key, the whole id. Default: the node itself.")
  private @Nullable String who;

  @Option(
      names = "--from",
      paramLabel = "SEQ",
      description =
          "The first entry's number. Default: so that the last entry is shown, or 1 for a retired key.")
  private @Nullable Long fromSeq;

  @Option(
      names = "--limit",
      defaultValue = "20",
      paramLabel = "N",
      description = "The most entries. Default: ${DEFAULT-VALUE}, or all that --prefix finds.")
  private long limit;

  // Reads a log to its end. Off, since logs are long. Use it for an audit. Not measured; no journal
  // entry.
  @Option(names = "--all", description = "No limit.")
  private boolean all;

  // Answers with no peer in reach. Off, since one disk may hold only part of a log, and no peer
  // bears it out. Use it in a cut, or to count copies. The gain was not measured:
  // journal/bugs/c4-short-reads.md.
  @Option(names = "--local", description = "Only what the node's own disk holds.")
  private boolean local;

  @Option(
      names = "--prefix",
      paramLabel = "PREFIX",
      converter = PrefixConverter.class,
      description = "Only entries about exactly this prefix, or about any that holds this address.")
  private @Nullable Prefix prefix;

  @Mixin private TimeSpanOptions times;
  @Mixin private RunningNode node;
  @Mixin private Result result;

  /** Whether the last batch ended before an entry that the node could not give. */
  private boolean isCutShort;

  private long expiredThrough;

  /** What the JSON says of entries that were left out since they have expired. */
  private String expiredField = "";

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (limit < 1 || (fromSeq != null && fromSeq < 1)) {
      throw new ParameterException(command.commandLine(), "--from and --limit are from 1 up.");
    }
    if (isSearch() && (fromSeq != null || local)) {
      throw new ParameterException(
          command.commandLine(),
          "--prefix, --since and --until go with neither --from nor --local.");
    }
    if (who != null && isUnlisted(who)) {
      print(
          who.toLowerCase(Locale.ROOT),
          fromSeq != null ? fromSeq : 1,
          all ? Long.MAX_VALUE : limit,
          0);
      return 0;
    }
    JsonNode reporter =
        ReportersCommand.find(
            who == null ? node.getJson("/v1/status").required("id").asString() : who, node);
    String id = reporter.required("id").asString();
    long lastSeq = reporter.required("last_seq").asLong();
    long first = fromSeq != null ? fromSeq : all || isSearch() ? 1 : startOfTail(id, lastSeq);
    print(id, first, all ? Long.MAX_VALUE : limit, lastSeq);
    return 0;
  }

  /** Reads on to the end, since a node that has just started has heard of no entry at all. */
  private long startOfTail(String id, long lastSeq) throws IOException, InterruptedException {
    long first = Math.max(1, lastSeq - limit + 1);
    long next = first;
    int count;
    do {
      count = readKept(id, next, BATCH).size();
      next = Math.max(next, expiredThrough + 1) + count;
    } while (count == BATCH);
    return Math.max(first, next - limit + (isCutShort ? 1 : 0));
  }

  /** Retired keys and their guests are not listed, so the end of such a log is not known. */
  private boolean isUnlisted(String id) throws IOException, InterruptedException {
    return id.matches("[0-9a-fA-F]{64}(-[0-9]+)?")
        && node.getJson("/v1/reporters")
            .required("reporters")
            .valueStream()
            .noneMatch(reporter -> reporter.required("id").asString().equalsIgnoreCase(id));
  }

  /** Only a short batch shows the end. {@code lastSeq} is merely what the node had heard of. */
  private void print(String id, long asked, long most, long lastSeq)
      throws IOException, InterruptedException {
    PrintWriter out = command.commandLine().getOut();
    if (isSearch()) {
      search(
          id,
          prefix != null && !command.commandLine().getParseResult().hasMatchedOption("--limit")
              ? Long.MAX_VALUE
              : most,
          out);
      return;
    }
    JsonNode entries = fromSeq == null ? readKept(id, asked, most) : read(id, asked, most);
    long first = Math.max(asked, expiredThrough + 1);
    if (first > asked) {
      leftOut("\"expired_through\":" + expiredThrough, "up to " + expiredThrough);
    }
    List<String> earlierKeys = all ? earlierKeys() : List.of();
    out.print(heading(id));
    try (var progress = new Progress("entries", command.commandLine().getErr())) {
      long shown = 0;
      while (!entries.isEmpty()) {
        for (JsonNode entry : entries) {
          out.print(line(entry, shown++));
        }
        out.flush();
        progress.at(shown, Math.clamp(lastSeq - first + 1, shown, most));
        if (shown == most || (entries.size() < BATCH && !isCutShort)) {
          break;
        }
        entries = read(id, first + shown, most - shown);
      }
    } catch (IOException | RuntimeException failure) {
      throw endIn(failure, out);
    }
    end(
        earlierKeys.isEmpty()
            ? ""
            : ",\"earlier_keys\":" + JsonMapper.shared().writeValueAsString(earlierKeys),
        out);
    for (String key : earlierKeys) {
      command
          .commandLine()
          .getErr()
          .printf("This seat had an earlier key; `repmesh log %s --all` shows its entries.%n", key);
    }
  }

  /** A name stands for all of its seat's keys. These are the retired ones, oldest first. */
  private List<String> earlierKeys() throws IOException, InterruptedException {
    String name = who != null ? who : node.getJson("/v1/status").required("name").asString();
    return RosterFile.parse(node.get("/v1/roster")).roster().rows().stream()
        .filter(row -> row.retired() && row.name().equals(name))
        .map(row -> row.key().toString())
        .toList();
  }

  private boolean isSearch() {
    return prefix != null || !times.query().isEmpty();
  }

  private void search(String id, long most, PrintWriter out)
      throws IOException, InterruptedException {
    String query =
        "?limit=%d%s%s"
            .formatted(
                Math.min(most, BATCH), prefix == null ? "" : "&prefix=" + prefix, times.query());
    Iterator<String> logs = Stream.concat(earlierKeys().stream(), Stream.of(id)).iterator();
    String log = logs.next();
    JsonNode found = node.getJson("/v1/logs/" + log + query);
    out.print(heading(id));
    long seen = 0;
    boolean isComplete = true;
    try {
      while (true) {
        isComplete &= found.required("complete").asBoolean();
        if (found.has("expired_before") && expiredField.isEmpty()) {
          JsonNode time = found.required("expired_before");
          leftOut("\"expired_before\":" + time, "from before " + time.asString());
        }
        for (JsonNode entry : found.required("entries")) {
          if (!log.equals(id)) {
            ((ObjectNode) entry).put("reporter", log);
          }
          out.print(seen < most ? line(entry, seen) : "");
          seen++;
        }
        out.flush();
        if (seen >= most || !(found.has("resume") || logs.hasNext())) {
          break;
        }
        String resume = found.has("resume") ? "&resume=" + found.required("resume").asLong() : "";
        log = resume.isEmpty() ? logs.next() : log;
        found = node.getJson("/v1/logs/" + log + query + resume);
      }
      if (!isComplete) {
        throw new IOException(
            "entries may be missing: no holder in reach has every page of that time. Look in the archives, or try again");
      }
    } catch (IOException | RuntimeException failure) {
      throw endIn(failure, out);
    }
    end("", out);
    if (seen > most || found.has("resume") || logs.hasNext()) {
      command.commandLine().getErr().println("There may be more; --all shows them.");
    }
  }

  private String heading(String id) {
    return result.isJson()
        ? "{\"reporter\":\"%s\",\"entries\":[".formatted(id)
        : ROW.formatted("SEQ", "SAID", "CATEGORY", "CONFIDENCE", "PREFIX", "TIME");
  }

  private String line(JsonNode entry, long index) {
    return result.isJson() ? (index == 0 ? "" : ",") + entry : row(entry);
  }

  /** The object has begun, so the error goes into it. */
  private IOException endIn(Exception failure, PrintWriter out) {
    var told = new Result.InTheObject(failure);
    end(
        ",\"incomplete\":true,\"error\":"
            + JsonMapper.shared().writeValueAsString(told.getMessage()),
        out);
    return told;
  }

  private void end(String moreFields, PrintWriter out) {
    if (result.isJson()) {
      out.println("]" + expiredField + moreFields + "}");
    }
    out.flush();
  }

  private void leftOut(String field, String which) {
    expiredField = "," + field;
    command.commandLine().getErr().printf("Entries %s have expired.%n", which);
  }

  /** Begins after the entries that have expired, and notes where they end. */
  private JsonNode readKept(String id, long from, long most)
      throws IOException, InterruptedException {
    while (true) {
      try {
        return read(id, Math.max(from, expiredThrough + 1), most);
      } catch (NodeClient.Refusal refusal) {
        Matcher last = EXPIRED_THROUGH.matcher(String.valueOf(refusal.getMessage()));
        if (refusal.status() != 410 || !last.find()) {
          throw refusal;
        }
        expiredThrough = Long.parseLong(last.group(1));
      }
    }
  }

  /** A liar can seal entries that nobody stores. Those before them are still shown. */
  private JsonNode read(String id, long from, long most) throws IOException, InterruptedException {
    isCutShort = false;
    try {
      return fetch(id, from, most);
    } catch (NodeClient.Refusal refusal) {
      Matcher entry = STOPPED_AT.matcher(String.valueOf(refusal.getMessage()));
      long before =
          refusal.status() == 503 && entry.find() ? Long.parseLong(entry.group(1)) - from : 0;
      if (before <= 0) {
        throw refusal;
      }
      isCutShort = true;
      return fetch(id, from, Math.min(most, before));
    }
  }

  private JsonNode fetch(String id, long from, long most) throws IOException, InterruptedException {
    JsonNode answer =
        node.getJson(
            "/v1/logs/%s?from=%d&limit=%d&local=%s"
                .formatted(id, from, Math.min(most, BATCH), local));
    return answer.required("entries");
  }

  private static String row(JsonNode entry) {
    boolean isVerdict = entry.has("stance");
    return ROW.formatted(
        entry.required("seq").asLong(),
        isVerdict
            ? entry.required("stance").asString()
            : "confirm " + entry.path("outcome").asString(),
        isVerdict ? entry.required("category").asString() : "-",
        isVerdict ? Show.decimal(entry.required("confidence")) : "-",
        entry.required("prefix").asString(),
        entry.path("time").asString("-") + (entry.has("reporter") ? "  (earlier key)" : ""));
  }
}
