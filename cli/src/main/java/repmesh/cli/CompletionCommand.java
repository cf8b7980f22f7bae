package repmesh.cli;

import picocli.AutoComplete;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** {@code repmesh completion}: the script that lets a shell complete commands and options. */
@Command(
    name = "completion",
    description = "Print the script that makes Tab work in bash and zsh.",
    footerHeading = "%nExamples:%n",
    footer = {"  source <(repmesh completion)"})
final class CompletionCommand implements Runnable {
  @Spec private CommandSpec command;

  @Override
  public void run() {
    CommandSpec root = command.root();
    command.commandLine().getOut().println(AutoComplete.bash(root.name(), root.commandLine()));
  }
}
