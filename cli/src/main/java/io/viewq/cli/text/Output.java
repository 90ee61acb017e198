package io.viewq.cli.text;

import io.viewq.admin.text.Json;
import io.viewq.admin.text.Terminal;
import java.io.PrintWriter;
import java.util.function.Consumer;
import java.util.function.Supplier;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The option {@code --json}, with which a command's standard output is one JSON object. */
@SuppressWarnings("NullAway.Init") // Picocli sets the fields.
public final class Output {
  @Spec(Spec.Target.MIXEE)
  private CommandSpec spec;

  @Option(names = "--json", description = "Print the result as JSON.")
  private boolean json;

  /** Prints the command's result: these facts for a program, or those words for a person. */
  public void print(Object facts, Consumer<PrintWriter> words) {
    PrintWriter out = spec.commandLine().getOut();
    if (json) {
      out.println(Terminal.escapeInJson(Json.MAPPER.writeValueAsString(facts)));
    } else {
      words.accept(out);
    }
  }

  /** The same for one of many parts, each on a line of its own. */
  public void printPart(Supplier<?> facts, Consumer<PrintWriter> words) {
    print(json ? facts.get() : "", words);
  }

  /** Prints, for a person alone, what the result will tell a program. */
  public void printWords(Consumer<PrintWriter> words) {
    if (!json) {
      words.accept(spec.commandLine().getOut());
    }
  }

  /** Says on standard error why the result may mislead. */
  public void warn(String doubt) {
    Terminal.complain(spec.commandLine().getErr(), doubt);
  }

  /** Returns where to say what happens on the way to the result. */
  public PrintWriter progress() {
    return json ? spec.commandLine().getErr() : spec.commandLine().getOut();
  }
}
