package io.viewq.cli.bulk;

import static io.viewq.cli.CommandException.usage;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import io.viewq.cli.ClusterOptions;
import io.viewq.cli.CommandException;
import io.viewq.cli.ExitCode;
import io.viewq.cli.FileErrors;
import io.viewq.cli.NotEmpty;
import io.viewq.cli.text.Output;
import io.viewq.cli.text.Parting;
import io.viewq.cli.text.ProgressBar;
import io.viewq.cli.text.Terminal;
import io.viewq.client.AccessException;
import io.viewq.client.ViewqClient;
import io.viewq.client.ViewqException;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code viewq import}. */
@Command(
    name = "import",
    description = "Adds the tasks in a JSON Lines or CSV file. It is safe to run again.")
@SuppressWarnings("NullAway.Init") // Picocli sets the fields.
public final class ImportCommand implements Callable<Integer> {
  private static final String RERUN = "Run the same command again: it adds only what is missing.";

  /** Each has one thread, and is served by one thread of each node. */
  private static final int CLIENTS = 4;

  /** What {@code --json} prints. */
  record Result(@JsonUnwrapped Tally.Totals totals, @JsonUnwrapped Summary.Counts counts) {}

  @Spec private CommandSpec spec;

  @Mixin private InputOptions input;

  @Mixin private Values values;

  @Mixin private ClusterOptions cluster;

  @Option(
      names = "--label",
      converter = NotEmpty.class,
      paramLabel = "TEXT",
      description =
          "Names this import, and allows rows without an id. A run with the same label adds only rows that are new or changed.")
  private String label = "";

  @Option(
      names = "--reopen-cancelled",
      description = "Add a row again if its id is that of a cancelled task.")
  private boolean reopensCancelled;

  @Option(names = "--dry-run", description = "Check the file, and send nothing.")
  private boolean dryRun;

  @Option(
      names = "--scratch",
      paramLabel = "DIR",
      defaultValue = "${env:TMPDIR:-/tmp}",
      description = "Has room for a copy of the tasks (default: ${DEFAULT-VALUE}).")
  private Path scratch;

  @Option(
      names = "--timeout",
      defaultValue = "30s",
      paramLabel = "DURATION",
      description =
          "Give up once no task has been accepted for this long (default: ${DEFAULT-VALUE}).")
  private Duration timeout;

  @Mixin private Output output;

  private final AfterCheck after = new AfterCheck();

  @Override
  public Integer call() throws IOException, InterruptedException {
    MadeUpIds ids = new MadeUpIds(label);
    try (InputStream bytes = input.open();
        Spool spool = openSpool()) {
      if (dryRun) {
        Summary.Counts counts = check(bytes, ids, spool);
        print(counts, "%s valid. Nothing was sent.".formatted(tasks(counts.valid())));
        return ExitCode.OK.number();
      }
      List<ViewqClient> clients = Stream.generate(cluster::client).limit(CLIENTS).toList();
      try {
        Summary.Counts counts = check(bytes, ids, spool);
        BadRows unknown = new BadRows();
        after.checkOutside(clients.getFirst(), timeout, unknown);
        refuse(unknown);
        Tally.Totals totals = send(clients, ids, spool, counts.valid());
        print(new Result(totals, counts), describe(totals));
        return reportLeftOut(totals).number();
      } finally {
        clients.forEach(ViewqClient::close);
      }
    }
  }

  private Spool openSpool() {
    try {
      return new Spool(scratch);
    } catch (IOException e) {
      throw usage("cannot write in --scratch: " + FileErrors.describe(e));
    }
  }

  private Summary.Counts check(InputStream bytes, MadeUpIds ids, Spool spool)
      throws IOException, InterruptedException {
    Source source = input.rowsOf(bytes, values, /* needsIds= */ !ids.hasLabel());
    Intake.Contents contents;
    try (ProgressBar bar = new ProgressBar(err(), "Checking")) {
      contents =
          new Intake(source, values, input.defaults(), ids, spool)
              .readAll(rows -> bar.show(rows, InputOptions.shareRead(bytes)));
    }
    if (spool.hasSteps()) {
      after.checkOrder(spool, contents.bad());
    }
    refuse(contents.bad());
    source.checkDestinations(contents.named());
    source.notes().forEach(this::note);
    values.changes().forEach(this::note);
    contents.counts().print(output.progress());
    return contents.counts();
  }

  private void refuse(BadRows rows) {
    long bad = rows.count();
    if (bad > 0) {
      rows.complaints().forEach(this::note);
      throw usage(
          "%d %s bad, so nothing was imported".formatted(bad, bad == 1 ? "row is" : "rows are"));
    }
  }

  private Tally.Totals send(List<ViewqClient> clients, MadeUpIds ids, Spool spool, long rows)
      throws IOException, InterruptedException {
    try (ProgressBar bar = new ProgressBar(err(), "Sending");
        Parting _ = new Parting(() -> onInterrupt(bar))) {
      Upload upload =
          new Upload(
              clients,
              ids,
              reopensCancelled,
              timeout,
              tasks -> bar.show(tasks, (double) tasks / (double) rows));
      try {
        spool.forEach(upload::send);
        upload.finish();
        return upload.tally().totals();
      } catch (ViewqException | CommandException e) {
        throw new CommandException(
            e instanceof AccessException ? ExitCode.DENIED : ExitCode.OUTCOME_UNKNOWN,
            "%s At least %d of %d tasks are in. %s"
                .formatted(e.getMessage(), upload.tally().present(), rows, RERUN));
      }
    }
  }

  private void onInterrupt(ProgressBar bar) {
    bar.close();
    Terminal.complain(err(), "interrupted. " + RERUN);
  }

  private static String describe(Tally.Totals totals) {
    StringBuilder words = new StringBuilder(tasks(totals.created()) + " added.");
    if (totals.existing() > 0) {
      words.append(
          " %s there already, the first on line %d. An id names one task in its zone, whichever queue that is in."
              .formatted(tasks(totals.existing()), totals.firstExistingLine()));
    }
    if (totals.completed() + totals.dead() > 0) {
      words.append(
          " Of those, these will not be picked again: %d completed, %d dead."
              .formatted(totals.completed(), totals.dead()));
    }
    return words.toString();
  }

  private ExitCode reportLeftOut(Tally.Totals totals) {
    for (Tally.LeftOut row : totals.leftOut()) {
      note(
          "line %d: The id '%s' in %s is that of a %s task%s."
              .formatted(
                  row.line(),
                  row.id(),
                  row.zone(),
                  row.state(),
                  row.conflict() ? " with another payload or lock" : ""));
    }
    if (totals.cancelled() > 0) {
      output.warn(
          "%s not added, because a cancelled task has the id. To add such rows, run this again with --reopen-cancelled."
              .formatted(tasks(totals.cancelled())));
    }
    if (totals.conflicting() > 0) {
      output.warn(
          "%s not added, because a different, unfinished task has the id. Cancel those tasks and give --reopen-cancelled, or give those rows other ids."
              .formatted(tasks(totals.conflicting())));
    }
    return totals.leftOut().isEmpty() ? ExitCode.OK : ExitCode.REFUSED;
  }

  private static String tasks(long count) {
    return count == 1 ? "1 task was" : String.format(Locale.ROOT, "%,d tasks were", count);
  }

  private void print(Object facts, String words) {
    output.print(facts, out -> out.println(words));
  }

  private void note(String text) {
    err().println(Terminal.escape(text));
  }

  private PrintWriter err() {
    return spec.commandLine().getErr();
  }
}
