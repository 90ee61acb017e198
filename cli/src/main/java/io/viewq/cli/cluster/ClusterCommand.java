package io.viewq.cli.cluster;

import picocli.CommandLine.Command;

/** {@code viewq cluster}. */
@Command(
    name = "cluster",
    description = "Adds, drains, removes and replaces nodes, and splits groups, with no downtime.",
    subcommands = {
      MapCommands.ShowCommand.class,
      ArrivalCommands.AddCommand.class,
      ArrivalCommands.ReplaceCommand.class,
      MoveCommands.DrainCommand.class,
      MoveCommands.UndrainCommand.class,
      MoveCommands.RemoveCommand.class,
      ReplaceSiteCommand.class,
      RemoveSiteCommand.class,
      MoveCommands.RebalanceCommand.class,
      UpgradeCommand.class,
      SplitCommands.HalveCommand.class,
      MapCommands.WaitCommand.class,
      MapCommands.RecoverCommand.class,
      ForgottenCommands.AdoptCommand.class,
      ForgottenCommands.DiscardCommand.class,
      FoundCommand.class,
    })
public final class ClusterCommand {}
