package repmesh.cli.print;

import java.io.IOException;
import java.io.Serial;
import java.util.Objects;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;

/** Prints a short command's result, for a person or for a program. */
@Command
public final class Result {
  @Spec(Spec.Target.MIXEE)
  private CommandSpec command;

  // Gives a result that a script can parse; use it there. Off, since people read text. Not
  // measured; no journal entry.
  @Option(names = "--json", description = "Print the result as one JSON object.")
  private boolean json;

  /** A failure that the command's JSON object tells of already. */
  public static final class InTheObject extends IOException {
    @Serial private static final long serialVersionUID = 1;

    public InTheObject(Exception cause) {
      super(Objects.requireNonNullElse(cause.getMessage(), cause.toString()), cause);
    }
  }

  public boolean isJson() {
    return json;
  }

  /** {@code fields} is a map, a record or a JSON object. */
  public void print(String text, Object fields) {
    command.commandLine().getOut().println(json ? snakeCase().writeValueAsString(fields) : text);
  }

  /** At once and on stderr, so that it can come before what it warns of. */
  public void warn(String warning) {
    command.commandLine().getErr().println("WARNING: " + warning);
  }

  /** On stderr, since scripts read the result. */
  public void note(String note) {
    command.commandLine().getErr().println(note);
  }

  private static JsonMapper snakeCase() {
    return JsonMapper.builder().propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE).build();
  }
}
