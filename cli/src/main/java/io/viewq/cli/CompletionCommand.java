package io.viewq.cli;

import java.util.List;
import picocli.AutoComplete;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Spec;

/** {@code viewq completion}. */
@Command(
    name = "completion",
    description = "Prints completion for bash and zsh: source <(viewq completion)")
@SuppressWarnings("NullAway.Init") // Picocli sets the fields.
final class CompletionCommand implements Runnable {
  @Spec private CommandSpec spec;

  @Override
  public void run() {
    offerChoices(spec.root());
    spec.commandLine().getOut().print(AutoComplete.bash("viewq", spec.root().commandLine()));
  }

  /** Left alone, picocli offers an enum's constants, even those that the option refuses. */
  private static void offerChoices(CommandSpec command) {
    for (OptionSpec option : List.copyOf(command.options())) {
      List<String> choices = List.of(option.paramLabel().split("[|]", -1));
      if (choices.size() > 1 && option.group() == null) {
        command.remove(option).addOption(option.toBuilder().completionCandidates(choices).build());
      }
    }
    command.subcommands().values().forEach(inner -> offerChoices(inner.getCommandSpec()));
  }
}
