package io.viewq.cli;

import io.viewq.admin.ClusterException;
import io.viewq.admin.CommandException;
import io.viewq.admin.ExitCode;
import io.viewq.admin.text.Json;
import io.viewq.admin.text.Terminal;
import io.viewq.cluster.config.ConfigException;
import io.viewq.state.levels.LevelException;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.util.Map;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.UnmatchedArgumentException;

/** Tells the user why a command failed, and gives its exit code. */
final class Failures {
  private record Cause(String code, String message) {}

  private final PrintWriter err;
  private String lastMessage = "see standard error";

  Failures(PrintWriter err) {
    this.err = err;
  }

  int onBadUsage(ParameterException e) {
    if (e.getCommandLine().getParent() == null && !(e instanceof UnmatchedArgumentException)) {
      e.getCommandLine().usage(err);
      return ExitCode.USAGE.number();
    }
    int exitCode = fail(ExitCode.USAGE, String.valueOf(e.getMessage()));
    UnmatchedArgumentException.printSuggestions(e, err);
    if (e.getCommandLine().getUnmatchedArguments().stream().anyMatch(arg -> arg.startsWith("-"))) {
      err.println("If a name begins with a dash, give the options first, then --, then the names.");
    }
    err.println("See '" + e.getCommandLine().getCommandSpec().qualifiedName() + " --help'.");
    return exitCode;
  }

  int onFailure(Exception failure) {
    String message = String.valueOf(failure.getMessage());
    return switch (failure) {
      case CommandException e -> fail(e.exitCode(), message);
      case ConfigException _, LevelException _ -> fail(ExitCode.USAGE, message);
      case ClusterException _ -> fail(ExitCode.FAILED, message);
      case IOException _, UncheckedIOException _ -> fail(ExitCode.FAILED, failure.toString());
      default -> {
        StringWriter trace = new StringWriter();
        failure.printStackTrace(new PrintWriter(trace));
        err.println(Terminal.withoutTokens(trace.toString().stripTrailing()));
        yield ExitCode.FAILED.number();
      }
    };
  }

  int fail(ExitCode exitCode, String message) {
    lastMessage = Terminal.withoutTokens(message);
    Terminal.complain(err, message);
    return exitCode.number();
  }

  /** Returns the failure in the shape of the HTTP API's errors. */
  String asJson(ExitCode exitCode) {
    return Terminal.escapeInJson(
        Json.MAPPER.writeValueAsString(
            Map.of("error", new Cause(Terminal.word(exitCode), lastMessage))));
  }
}
