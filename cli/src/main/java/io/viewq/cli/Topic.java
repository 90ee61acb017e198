package io.viewq.cli;

import io.viewq.cli.backup.BackupCommand;
import io.viewq.cli.backup.RestoreCommand;
import io.viewq.cli.backup.ResumeCommand;
import io.viewq.cli.bulk.ImportCommand;
import io.viewq.cli.cluster.ClusterCommand;
import io.viewq.cli.cluster.RenewCommand;
import io.viewq.cli.cluster.RevokeCommand;
import io.viewq.cli.cluster.SplitCommands;
import io.viewq.cli.cluster.StandbyCommands;
import io.viewq.cli.operate.CanStopCommand;
import io.viewq.cli.operate.RecoverCommand;
import io.viewq.cli.operate.StatusCommand;
import io.viewq.cli.operate.ViewsCommand;
import io.viewq.cli.zone.DeviceCommands;
import io.viewq.cli.zone.EnqueueCommand;
import io.viewq.cli.zone.EventsCommand;
import io.viewq.cli.zone.NameCommand;
import io.viewq.cli.zone.QueryCommands;
import io.viewq.cli.zone.ReleaseCommand;
import io.viewq.cli.zone.SearchCommand;
import io.viewq.cli.zone.SupervisorCommands;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.ServiceLoader;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help;
import picocli.CommandLine.HelpCommand;

/** All commands, as the help groups them. */
enum Topic {
  TRY("Try it", UpCommand.class),
  SET_UP(
      "Set a cluster up",
      InitCommand.class,
      NodeCommand.class,
      TokenCommand.class,
      RevokeCommand.class,
      RenewCommand.class),
  OPERATE(
      "Look after it",
      StatusCommand.class,
      ViewsCommand.class,
      CanStopCommand.class,
      ClusterCommand.class,
      SplitCommands.ZoneCommand.class,
      StandbyCommands.class,
      BackupCommand.class,
      RestoreCommand.class,
      ResumeCommand.class,
      RecoverCommand.class),
  CHANGE(
      "Change tasks",
      EnqueueCommand.class,
      ImportCommand.class,
      DeviceCommands.ClaimCommand.class,
      DeviceCommands.CompleteCommand.class,
      DeviceCommands.RequeueCommand.class,
      DeviceCommands.ExtendCommand.class,
      SupervisorCommands.CancelCommand.class,
      ReleaseCommand.class,
      SupervisorCommands.UpdateCommand.class,
      SupervisorCommands.ConfigureCommand.class,
      QueryCommands.ResolveCommand.class),
  READ(
      "Look into a zone",
      QueryCommands.TaskCommand.class,
      QueryCommands.HistoryCommand.class,
      QueryCommands.TasksCommand.class,
      QueryCommands.QueuesCommand.class,
      QueryCommands.TagCommand.class,
      QueryCommands.WorkerCommand.class,
      QueryCommands.LockCommand.class,
      QueryCommands.OperationCommand.class),
  SEARCH(
      "Search all zones",
      NameCommand.LockHolderCommand.class,
      NameCommand.AnyNameCommand.class,
      SearchCommand.ZonesCommand.class,
      SearchCommand.OverdueCommand.class,
      SearchCommand.DeadCommand.class,
      SearchCommand.CrashLoopingCommand.class,
      EventsCommand.class),
  SHELL("For your shell", CompletionCommand.class, WarmUpCommand.class, HelpCommand.class);

  private final String heading;

  @SuppressWarnings("ImmutableEnumChecker") // List.of is immutable.
  private final List<Class<?>> commands;

  Topic(String heading, Class<?>... commands) {
    this.heading = heading;
    this.commands = List.of(commands);
  }

  /** Returns none unless the lab is installed. */
  static List<Class<?>> labCommands() {
    return ServiceLoader.load(LabCommands.class)
        .findFirst()
        .map(LabCommands::all)
        .orElse(List.of());
  }

  static List<Class<?>> productCommands() {
    return Stream.of(values()).flatMap(topic -> topic.commands.stream()).toList();
  }

  static String nameOf(Class<?> command) {
    return command.getAnnotation(Command.class).name();
  }

  /** Renders the list of commands in the program's own help. */
  static String listAll(Help help) {
    return Stream.of(values()).map(topic -> topic.list(help)).collect(Collectors.joining());
  }

  private String list(Help help) {
    Map<String, Help> listed = new LinkedHashMap<>(help.subcommands());
    List<String> names = commands.stream().map(Topic::nameOf).toList();
    listed
        .keySet()
        .removeIf(
            name -> !names.contains(name) && !(this == TRY && LabCommands.NAMES.contains(name)));
    return help.createHeading("%n%s:%n", heading) + help.commandList(listed);
  }
}
