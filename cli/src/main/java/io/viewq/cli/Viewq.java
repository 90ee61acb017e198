package io.viewq.cli;

import io.viewq.cli.bench.BenchCommand;
import io.viewq.cli.demo.DemoCommand;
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
      NodeCommand.class,
      UpCommand.class,
      DemoCommand.class,
      BenchCommand.class,
      CommandLine.HelpCommand.class,
    })
public final class Viewq {
  private Viewq() {}

  public static void main(String[] args) {
    System.exit(new CommandLine(new Viewq()).execute(args));
  }
}
