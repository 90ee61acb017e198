package io.viewq.cli;

import static io.viewq.protocol.wire.TaskState.BLOCKED;
import static io.viewq.protocol.wire.TaskState.CLAIMED;
import static io.viewq.protocol.wire.TaskState.DEAD;
import static io.viewq.protocol.wire.TaskState.DELAYED;
import static io.viewq.protocol.wire.TaskState.OVERDUE;
import static io.viewq.protocol.wire.TaskState.READY;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.viewq.admin.ExitCode;
import io.viewq.admin.text.Terminal;
import io.viewq.cli.options.NotEmpty;
import io.viewq.cli.text.ProcessOutput;
import io.viewq.client.OperationId;
import io.viewq.cluster.config.Durations;
import io.viewq.cluster.security.Role;
import io.viewq.protocol.wire.ClaimOrder;
import io.viewq.protocol.wire.OnOverdue;
import io.viewq.protocol.wire.TaskState;
import io.viewq.state.levels.Program;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.IVersionProvider;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Model.UsageMessageSpec;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.TypeConversionException;

/** The {@code viewq} command. */
@Command(
    name = "viewq",
    description = "A replicated task-dispatch service.",
    versionProvider = Viewq.Version.class,
    scope = CommandLine.ScopeType.INHERIT)
public final class Viewq {
  // What the JVM makes of the bytes of an argument that the locale cannot decode.
  private static final char UNDECODABLE = '\uFFFD';

  private static final Map<String, String> SHORT_OPTIONS =
      Map.of("-h", "--help", "-V", "--version");

  private Viewq() {}

  public static void main(String[] args) {
    // Files, hellos and messages must not depend on the host's language, digits or decimal mark.
    Locale.setDefault(Locale.ROOT);
    StandardOutput out = new StandardOutput();
    int exitCode =
        run(
            new PrintWriter(out, true, UTF_8),
            ProcessOutput::new,
            out::hasReaderLeft,
            new PrintWriter(System.err, true, UTF_8),
            args);
    Preload.awaitLibraries(); // Netty deletes the library that it unpacks only once it is loaded.
    System.exit(exitCode);
  }

  /** Runs a command, and returns its exit code. */
  public static int run(PrintWriter standardOutput, PrintWriter err, String... args) {
    return run(standardOutput, text -> new PrintWriter(text, true), () -> false, err, args);
  }

  private static int run(
      PrintWriter standardOutput,
      Function<Writer, PrintWriter> printerOf,
      BooleanSupplier hasReaderLeft,
      PrintWriter err,
      String[] args) {
    ResultWriter result = new ResultWriter(standardOutput);
    PrintWriter out = printerOf.apply(result);
    Failures failures = new Failures(err);
    int exitCode = execute(out, err, failures, withLongOptions(args));
    if (exitCode != ExitCode.OK.number() && result.isEmpty() && asksForJson(args)) {
      out.println(failures.asJson(ExitCode.numbered(exitCode)));
    }
    // This also flushes. A reader that left has all that it wanted, but a full disk has not.
    return out.checkError() && !hasReaderLeft.getAsBoolean() && exitCode == ExitCode.OK.number()
        ? failures.fail(
            ExitCode.FAILED, "the command succeeded, but its output could not be written")
        : exitCode;
  }

  private static int execute(PrintWriter out, PrintWriter err, Failures failures, String[] args) {
    if (Stream.of(args).anyMatch(arg -> arg.indexOf(UNDECODABLE) >= 0)) {
      return failures.fail(ExitCode.USAGE, "an argument is not UTF-8 text");
    }
    // Relative paths would lead into another directory, which has the name as it was decoded.
    if (System.getProperty("user.dir").indexOf(UNDECODABLE) >= 0) {
      return failures.fail(ExitCode.USAGE, "the working directory's name is not UTF-8 text");
    }
    if (args.length > 0 && args[0].equals("node")) {
      NodeCommand.turnOffNameCache();
      Preload.beginLibraries();
    }
    if (args.length > 0 && LabCommands.NAMES.contains(args[0]) && Topic.labCommands().isEmpty()) {
      return failures.fail(
          ExitCode.USAGE,
          "'%s' is in the lab: unpack viewq-lab-%2$s.tar.gz where you unpacked viewq-%2$s.tar.gz"
              .formatted(args[0], Program.CURRENT.version()));
    }
    return commandLineFor(args)
        .setOut(out)
        .setErr(err)
        // A name that starts with @ is a name, not a file to read arguments from.
        .setExpandAtFiles(false)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .registerConverter(Path.class, text -> Path.of(new NotEmpty().convert(text)))
        .registerConverter(TaskState.class, oneOf(READY, DELAYED, BLOCKED, CLAIMED, OVERDUE, DEAD))
        .registerConverter(ClaimOrder.class, oneOf(ClaimOrder.QUEUES, ClaimOrder.PRIORITY))
        .registerConverter(OnOverdue.class, oneOf(OnOverdue.HOLD, OnOverdue.REQUEUE))
        .registerConverter(Duration.class, converter(Durations::parse))
        .registerConverter(Role.class, converter(Role::parse))
        .registerConverter(OperationId.class, converter(OperationId::parse))
        .setExecutionStrategy(parsed -> helpOrRun(parsed, failures))
        .setParameterExceptionHandler((e, _) -> failures.onBadUsage(e))
        .setExecutionExceptionHandler((e, _, _) -> failures.onFailure(e))
        .execute(args);
  }

  /** Returns the arguments that may be options. */
  private static List<String> options(String[] args) {
    return Stream.of(args).takeWhile(arg -> !arg.equals("--")).toList();
  }

  private static boolean asksForJson(String[] args) {
    return options(args).stream().anyMatch(arg -> arg.matches("--json(=(?i:true))?"));
  }

  /** If picocli knew a short option, it would take every name that begins with it for that. */
  private static String[] withLongOptions(String[] args) {
    String[] spelledOut = args.clone();
    for (int i = options(args).size() - 1; i >= 0; i--) {
      spelledOut[i] = SHORT_OPTIONS.getOrDefault(args[i], args[i]);
    }
    return spelledOut;
  }

  /** Beside other names, {@code -h} may be a task's id, so help must not pass for success. */
  private static int helpOrRun(ParseResult parsed, Failures failures) {
    ParseResult command = parsed.asCommandLineList().getLast().getParseResult();
    boolean wantsHelp = command.isUsageHelpRequested() || command.isVersionHelpRequested();
    if (wantsHelp && !command.matchedPositionals().isEmpty()) {
      CommandLine line = command.commandSpec().commandLine();
      line.usage(line.getErr());
      return failures.fail(
          ExitCode.USAGE, "nothing was done; a name such as -h or -V must come after --");
    }
    checkBooleans(command);
    checkLists(command);
    return new CommandLine.RunLast().execute(parsed);
  }

  /** Reading every command's options would take longer than most commands do. */
  private static CommandLine commandLineFor(String[] args) {
    String name = args.length == 0 ? "" : args[0];
    boolean concernsAll = name.equals("help") || name.equals("completion");
    List<Class<?>> all = new ArrayList<>(Topic.productCommands());
    if (concernsAll || named(name, all).isEmpty()) {
      all.addAll(0, Topic.labCommands());
    }
    List<Class<?>> named = named(name, all);
    CommandLine line = new CommandLine(new Viewq());
    (concernsAll || named.isEmpty() ? all : named).forEach(line::addSubcommand);
    addHelpOptions(line);
    line.getHelpSectionMap().remove(UsageMessageSpec.SECTION_KEY_COMMAND_LIST_HEADING);
    line.getHelpSectionMap().put(UsageMessageSpec.SECTION_KEY_COMMAND_LIST, Topic::listAll);
    return line;
  }

  private static List<Class<?>> named(String name, List<Class<?>> commands) {
    return commands.stream().filter(type -> Topic.nameOf(type).equals(name)).toList();
  }

  private static void addHelpOptions(CommandLine line) {
    if (!line.getCommandSpec().helpCommand()) {
      line.getCommandSpec()
          .addOption(
              OptionSpec.builder("--help")
                  .usageHelp(true)
                  .description("Show this help; also -h.")
                  .build())
          .addOption(
              OptionSpec.builder("--version")
                  .versionHelp(true)
                  .description("Print the version; also -V.")
                  .build());
    }
    line.getSubcommands().values().stream().distinct().forEach(Viewq::addHelpOptions);
  }

  /** Picocli takes a blank text, or "null", for false, before any converter could object. */
  private static void checkBooleans(ParseResult command) {
    List<String> args = command.originalArgs();
    for (OptionSpec option : command.matchedOptions()) {
      String name = option.longestName();
      for (int i = 0; option.typeInfo().isBoolean() && i < args.size(); i++) {
        if (args.get(i).startsWith(name + "=")) {
          checkBoolean(command, name, args.get(i).substring(name.length() + 1));
        } else if (args.get(i).equals(name) && option.arity().min() > 0 && i + 1 < args.size()) {
          checkBoolean(command, name, args.get(i + 1));
        }
      }
    }
  }

  private static void checkBoolean(ParseResult command, String option, String value) {
    if (!value.equalsIgnoreCase("true") && !value.equalsIgnoreCase("false")) {
      throw new ParameterException(
          command.commandSpec().commandLine(),
          "Invalid value for option '%s': %s"
              .formatted(option, value.isBlank() ? "it is empty" : "it is neither true nor false"));
    }
  }

  /** Picocli takes commas alone, as in an unset "$A,$B", for a list with nothing in it. */
  private static void checkLists(ParseResult command) {
    for (ArgSpec arg : command.matchedArgs()) {
      if (!arg.splitRegex().isEmpty()
          && arg.originalStringValues().stream().anyMatch(text -> text.matches(",+"))) {
        throw new ParameterException(
            command.commandSpec().commandLine(),
            "Invalid value for %s: it lists nothing"
                .formatted(
                    arg instanceof OptionSpec option ? option.longestName() : arg.paramLabel()));
      }
    }
  }

  /** Makes a usage error of the parser's {@link IllegalArgumentException}. */
  public static <T> ITypeConverter<T> converter(Function<String, T> parse) {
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

  static final class Version implements IVersionProvider {
    @Override
    public String[] getVersion() {
      return new String[] {"viewq " + Program.CURRENT.version()};
    }
  }
}
