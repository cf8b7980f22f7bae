package repmesh.node.config;

import tools.jackson.core.JacksonException;
import tools.jackson.core.exc.StreamConstraintsException;

/** What a parser has found wrong, without its own classes and options. */
public final class SyntaxProblem {
  private SyntaxProblem() {}

  public static String of(JacksonException cause) {
    String message = String.valueOf(cause.getOriginalMessage()).lines().findFirst().orElse("");
    if (cause instanceof StreamConstraintsException) {
      return message.contains("nesting") ? "it is nested too deeply" : "a value is too long";
    }
    if (message.contains("end-of-input")) {
      return "it is cut off";
    }
    if (message.startsWith("Trailing token")) {
      return "it goes on after its end";
    }
    return message.replaceAll(" \\(code \\d+[^)]*\\)", "").split(": | \\(for ", 2)[0];
  }
}
