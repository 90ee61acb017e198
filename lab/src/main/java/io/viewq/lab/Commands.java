package io.viewq.lab;

import io.viewq.cli.LabCommands;
import io.viewq.lab.bench.BenchCommand;
import io.viewq.lab.bench.DriveCommand;
import io.viewq.lab.demo.DemoCommand;
import io.viewq.lab.faults.FaultsCommand;
import java.util.List;

/** What the lab adds to the {@code viewq} command. */
public final class Commands implements LabCommands {
  @Override
  public List<Class<?>> all() {
    return List.of(DemoCommand.class, BenchCommand.class, FaultsCommand.class, DriveCommand.class);
  }
}
