package io.viewq.cli;

import picocli.CommandLine;
import picocli.CommandLine.Command;

/** The {@code viewq} command. */
@Command(
    name = "viewq",
    description = "A replicated task-dispatch service.",
    mixinStandardHelpOptions = true,
    scope = CommandLine.ScopeType.INHERIT,
    subcommands = {
      InitCommand.class,
      CommandLine.HelpCommand.class,
    })
public final class Viewq {
  private Viewq() {}

  public static void main(String[] args) {
    System.exit(new CommandLine(new Viewq()).execute(args));
  }
}
