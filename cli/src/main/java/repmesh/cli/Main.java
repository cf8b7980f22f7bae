package repmesh.cli;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.UnmatchedArgumentException;
import repmesh.cli.client.RunningNode;
import repmesh.cli.enrol.GuestCommand;
import repmesh.cli.enrol.KeyCommand;
import repmesh.cli.enrol.RosterCommand;
import repmesh.cli.feed.FeedCommand;
import repmesh.cli.lab.ArenaCommand;
import repmesh.cli.lab.BenchCommand;
import repmesh.cli.lab.CheckCommand;
import repmesh.cli.lab.ClusterCommand;
import repmesh.cli.lab.DemoCommand;
import repmesh.cli.lab.FlowsCommand;
import repmesh.cli.lab.ReplayCommand;
import repmesh.cli.lab.SimulateCommand;
import repmesh.cli.lab.TraceCommand;
import repmesh.cli.operate.AllowCommand;
import repmesh.cli.operate.ArchiveCommand;
import repmesh.cli.operate.BlocksCommand;
import repmesh.cli.operate.ConfirmCommand;
import repmesh.cli.operate.LogCommand;
import repmesh.cli.operate.MigrateCommand;
import repmesh.cli.operate.PolicyCommand;
import repmesh.cli.operate.RecoverCommand;
import repmesh.cli.operate.ReportCommand;
import repmesh.cli.operate.ReportersCommand;
import repmesh.cli.operate.SizingCommand;
import repmesh.cli.operate.StatusCommand;
import repmesh.cli.operate.VerifyCommand;
import repmesh.cli.operate.WhyCommand;
import repmesh.cli.print.Result;
import repmesh.node.monitor.Release;
import tools.jackson.databind.json.JsonMapper;

/** The entry point. Exit 0 is success, 1 a failure or a broken promise, 2 bad usage. */
@Command(
    name = "repmesh",
    description = "A mesh of intrusion sensors that pool signed verdicts about attacking prefixes.",
    mixinStandardHelpOptions = true,
    sortOptions = false,
    scope = CommandLine.ScopeType.INHERIT,
    versionProvider = Main.Version.class)
public final class Main {
  static final class Version implements CommandLine.IVersionProvider {
    @Override
    public String[] getVersion() {
      return new String[] {"repmesh " + Release.VERSION};
    }
  }

  private static final List<Class<?>> COMMANDS =
      List.of(
          StatusCommand.class,
          BlocksCommand.class,
          WhyCommand.class,
          VerifyCommand.class,
          ReportersCommand.class,
          LogCommand.class,
          FeedCommand.class,
          ReportCommand.class,
          ConfirmCommand.class,
          NodeCommand.class,
          AllowCommand.class,
          PolicyCommand.class,
          SenseCommand.class,
          SourcesCommand.class,
          KeyCommand.class,
          RosterCommand.class,
          GuestCommand.class,
          RecoverCommand.class,
          MigrateCommand.class,
          DemoCommand.class,
          ArchiveCommand.class,
          SizingCommand.class,
          SimulateCommand.class,
          ArenaCommand.class,
          ClusterCommand.class,
          TraceCommand.class,
          FlowsCommand.class,
          ReplayCommand.class,
          BenchCommand.class,
          CheckCommand.class,
          CompletionCommand.class,
          CommandLine.HelpCommand.class);

  private Main() {}

  public static void main(String[] args) {
    if (args.length > 0 && args[0].equals("node") && !List.of(args).contains("--check")) {
      StopHook.install();
    }
    int status = 1;
    try {
      CommandLine root = commandLine(args);
      status = root.execute(args);
      disconnect(root);
      if (status == 0 && isOutputCut(root)) {
        root.getErr()
            .println("repmesh: the output is cut short; is the disk full, or the pipe closed?");
        status = 1;
      }
    } finally {
      if (status != 0) {
        StopHook.remove();
      }
    }
    System.exit(status);
  }

  /** With only the command that {@code args} name, if any: reading them all takes half a second. */
  static CommandLine commandLine(String... args) {
    List<Class<?>> named =
        COMMANDS.stream()
            .filter(it -> args.length > 0 && it.getAnnotation(Command.class).name().equals(args[0]))
            .filter(it -> it != CompletionCommand.class && it != CommandLine.HelpCommand.class)
            .toList();
    var root = new CommandLine(new Main());
    (named.isEmpty() ? COMMANDS : named).forEach(root::addSubcommand);
    return root.setCaseInsensitiveEnumValuesAllowed(true)
        // Other commands take notes and names, which may begin with @.
        .setExpandAtFiles(args.length > 0 && args[0].equals("node"))
        .setParameterExceptionHandler((mistake, _) -> advise(mistake))
        .setExecutionExceptionHandler((failure, command, _) -> report(failure, command));
  }

  /** Java's printers swallow their errors until they are asked. */
  private static boolean isOutputCut(CommandLine command) {
    return command.getOut().checkError()
        || command.getSubcommands().values().stream().anyMatch(Main::isOutputCut)
        || System.out.checkError();
  }

  private static void disconnect(CommandLine command) {
    for (var mixin : command.getCommandSpec().mixins().values()) {
      if (mixin.userObject() instanceof RunningNode node) {
        node.disconnect();
      }
    }
    command.getSubcommands().values().forEach(Main::disconnect);
  }

  /** One line, unless the mistake is to have named no command: then the list is the help. */
  private static int advise(ParameterException mistake) {
    CommandLine command = mistake.getCommandLine();
    String line = String.valueOf(mistake.getMessage());
    if (line.startsWith("Missing required subcommand")) {
      command.usage(command.getErr());
      return 2;
    }
    List<String> alike =
        mistake instanceof UnmatchedArgumentException unknown
            ? unknown.getSuggestions()
            : List.of();
    command
        .getErr()
        .printf(
            "repmesh: %s.%s See `%s --help`.%n",
            line.replaceFirst("positional parameter at index \\S+ \\((.*?)\\)", "$1")
                .replaceFirst("Unmatched (arguments?) (at|from) index \\d+", "Unknown $1")
                .replaceFirst("\\.$", ""),
            alike.isEmpty() ? "" : " Did you mean " + alike.getFirst() + "?",
            command.getCommandSpec().qualifiedName());
    return 2;
  }

  /** A user gets one line, and a script one object. REPMESH_DEBUG brings back the stack trace. */
  private static int report(Exception failure, CommandLine command) {
    if (isExiting()) {
      return 1;
    }
    String message = Objects.requireNonNullElse(failure.getMessage(), failure.toString());
    command.getErr().println("repmesh: " + message);
    if (command.getParseResult().hasMatchedOption("--json")
        && !(failure instanceof Result.InTheObject)) {
      command.getOut().println(JsonMapper.shared().writeValueAsString(Map.of("error", message)));
    }
    // Shows where an error came from. Off, since a user should never see a stack trace. Set it for
    // a bug report. Not measured; no journal entry.
    if (System.getenv("REPMESH_DEBUG") != null) {
      failure.printStackTrace(command.getErr());
    }
    return 1;
  }

  /** After Ctrl-C a command fails because it is being tidied up after, which is no news. */
  private static boolean isExiting() {
    try {
      Runtime.getRuntime().removeShutdownHook(new Thread(() -> {}));
      return false;
    } catch (IllegalStateException _) {
      return true;
    }
  }
}
