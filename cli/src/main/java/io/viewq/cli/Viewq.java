package io.viewq.cli;

import static io.viewq.protocol.wire.TaskState.CLAIMED;
import static io.viewq.protocol.wire.TaskState.DEAD;
import static io.viewq.protocol.wire.TaskState.DELAYED;
import static io.viewq.protocol.wire.TaskState.OVERDUE;
import static io.viewq.protocol.wire.TaskState.READY;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.viewq.cli.text.Terminal;
import io.viewq.client.OperationId;
import io.viewq.fleet.FleetException;
import io.viewq.fleet.driver.Part;
import io.viewq.fleet.scenario.Scenario;
import io.viewq.protocol.wire.OnOverdue;
import io.viewq.protocol.wire.TaskState;
import io.viewq.server.config.ConfigException;
import io.viewq.server.config.Durations;
import io.viewq.server.security.Role;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.IVersionProvider;
import picocli.CommandLine.Model.UsageMessageSpec;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.TypeConversionException;
import picocli.CommandLine.UnmatchedArgumentException;

/** The {@code viewq} command. */
@Command(
    name = "viewq",
    description = "A replicated task-dispatch service.",
    mixinStandardHelpOptions = true,
    versionProvider = Viewq.Version.class,
    scope = CommandLine.ScopeType.INHERIT)
public final class Viewq {
  // What the JVM makes of the bytes of an argument that the locale cannot decode.
  private static final char UNDECODABLE = '\uFFFD';

  private Viewq() {}

  public static void main(String[] args) {
    int exitCode =
        run(
            new PrintWriter(System.out, true, UTF_8),
            new PrintWriter(System.err, true, UTF_8),
            args);
    Preload.awaitLibraries(); // Netty deletes the library that it unpacks only once it is loaded.
    System.exit(exitCode);
  }

  /** Runs a command, and returns its exit code. */
  static int run(PrintWriter out, PrintWriter err, String... args) {
    if (Stream.of(args).anyMatch(arg -> arg.indexOf(UNDECODABLE) >= 0)) {
      return fail(
          err, ExitCode.USAGE, "an argument is not text in this locale; try LC_ALL=C.UTF-8");
    }
    if (args.length > 0 && args[0].equals("node")) {
      NodeCommand.turnOffNameCache();
      Preload.beginLibraries();
    }
    int exitCode =
        commandLineFor(args)
            .setOut(out)
            .setErr(err)
            // A name that starts with @ is a name, not a file to read arguments from.
            .setExpandAtFiles(false)
            .setCaseInsensitiveEnumValuesAllowed(true)
            .registerConverter(TaskState.class, oneOf(READY, DELAYED, CLAIMED, OVERDUE, DEAD))
            .registerConverter(OnOverdue.class, oneOf(OnOverdue.HOLD, OnOverdue.REQUEUE))
            .registerConverter(Scenario.class, converter(Scenario::named))
            .registerConverter(Part.class, converter(Part::parse))
            .registerConverter(Duration.class, converter(Durations::parse))
            .registerConverter(Role.class, converter(Role::parse))
            .registerConverter(OperationId.class, converter(OperationId::parse))
            .setParameterExceptionHandler((e, _) -> onBadUsage(err, e))
            .setExecutionExceptionHandler((e, _, _) -> onFailure(err, e))
            .execute(args);
    // This also flushes. A script must not take a claim whose token it never saw for a success.
    return out.checkError() && exitCode == ExitCode.OK.number()
        ? fail(err, ExitCode.FAILED, "the command succeeded, but its output could not be written")
        : exitCode;
  }

  /** Reading every command's options would take longer than most commands do. */
  private static CommandLine commandLineFor(String[] args) {
    String name = args.length == 0 ? "" : args[0];
    boolean concernsAll = name.equals("help") || name.equals("completion");
    List<Class<?>> all = Topic.allCommands();
    List<Class<?>> named = all.stream().filter(type -> Topic.nameOf(type).equals(name)).toList();
    CommandLine line = new CommandLine(new Viewq());
    (concernsAll || named.isEmpty() ? all : named).forEach(line::addSubcommand);
    line.getHelpSectionMap().remove(UsageMessageSpec.SECTION_KEY_COMMAND_LIST_HEADING);
    line.getHelpSectionMap().put(UsageMessageSpec.SECTION_KEY_COMMAND_LIST, Topic::listAll);
    return line;
  }

  private static int onBadUsage(PrintWriter err, ParameterException e) {
    if (e.getCommandLine().getParent() == null && !(e instanceof UnmatchedArgumentException)) {
      e.getCommandLine().usage(err);
      return ExitCode.USAGE.number();
    }
    int exitCode = fail(err, ExitCode.USAGE, String.valueOf(e.getMessage()));
    UnmatchedArgumentException.printSuggestions(e, err);
    err.println("See '" + e.getCommandLine().getCommandSpec().qualifiedName() + " --help'.");
    return exitCode;
  }

  private static int onFailure(PrintWriter err, Exception failure) {
    String message = String.valueOf(failure.getMessage());
    return switch (failure) {
      case CommandException e -> fail(err, e.exitCode(), message);
      case ConfigException _ -> fail(err, ExitCode.USAGE, message);
      case FleetException _ -> fail(err, ExitCode.FAILED, message);
      case IOException _, UncheckedIOException _ -> fail(err, ExitCode.FAILED, failure.toString());
      default -> {
        StringWriter trace = new StringWriter();
        failure.printStackTrace(new PrintWriter(trace));
        err.println(Terminal.withoutTokens(trace.toString().stripTrailing()));
        yield ExitCode.FAILED.number();
      }
    };
  }

  private static int fail(PrintWriter err, ExitCode exitCode, String message) {
    Terminal.complain(err, message);
    return exitCode.number();
  }

  private static <T> ITypeConverter<T> converter(Function<String, T> parse) {
    return text -> {
      try {
        return parse.apply(text);
      } catch (IllegalArgumentException e) {
        throw new TypeConversionException(e.getMessage());
      }
    };
  }

  // Picocli's own converter would also take the constants that protobuf adds for its own use.
  @SafeVarargs
  private static <E extends Enum<E>> ITypeConverter<E> oneOf(E... choices) {
    Map<String, E> byWord = new LinkedHashMap<>();
    for (E choice : choices) {
      byWord.put(Terminal.word(choice), choice);
    }
    return text ->
        Optional.ofNullable(byWord.get(text))
            .orElseThrow(() -> new TypeConversionException("expected one of " + byWord.keySet()));
  }

  /** Reads the version from the jar's manifest. */
  static final class Version implements IVersionProvider {
    @Override
    public String[] getVersion() {
      String version = Viewq.class.getPackage().getImplementationVersion();
      return new String[] {"viewq " + Objects.requireNonNullElse(version, "(not packaged)")};
    }
  }
}
