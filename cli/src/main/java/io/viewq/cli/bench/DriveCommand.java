package io.viewq.cli.bench;

import io.viewq.cli.ExitCode;
import io.viewq.cli.Heap;
import io.viewq.fleet.driver.Driver;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;

/** {@code viewq drive}, which only a scenario starts. */
@Command(name = "drive", hidden = true, description = "Runs a share of a scenario's fleet.")
public final class DriveCommand implements Callable<Integer> {
  // Several drivers share a machine, and each page that one touches costs time.
  private static final double HEAP_SHARE = 1 / 3.0;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Heap.aimFor(HEAP_SHARE);
    // Unlike System.out, this reports that the parent has gone.
    Driver.run(System.in, new FileOutputStream(FileDescriptor.out));
    return ExitCode.OK.number();
  }
}
