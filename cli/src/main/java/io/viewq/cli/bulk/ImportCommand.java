package io.viewq.cli.bulk;

import static io.viewq.admin.CommandException.usage;
import static io.viewq.importer.TallyText.tasks;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import io.viewq.admin.CommandException;
import io.viewq.admin.ExitCode;
import io.viewq.admin.FileErrors;
import io.viewq.admin.connect.ClusterFinder;
import io.viewq.admin.text.SignalNotice;
import io.viewq.admin.text.Terminal;
import io.viewq.cli.options.ClusterOptions;
import io.viewq.cli.options.NotEmpty;
import io.viewq.cli.text.Output;
import io.viewq.cli.text.ProgressBar;
import io.viewq.cli.text.Table;
import io.viewq.client.AccessException;
import io.viewq.client.TaskException;
import io.viewq.client.ViewqClient;
import io.viewq.client.ViewqException;
import io.viewq.importer.AfterCheck;
import io.viewq.importer.BadRows;
import io.viewq.importer.LabelUse;
import io.viewq.importer.MadeUpIds;
import io.viewq.importer.RowIntake;
import io.viewq.importer.Source;
import io.viewq.importer.Spool;
import io.viewq.importer.Summary;
import io.viewq.importer.Tally;
import io.viewq.importer.TallyText;
import io.viewq.importer.TaskReader;
import io.viewq.importer.Upload;
import io.viewq.importer.Values;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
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

  private static final int LEVEL_3_REVISION = 3;

  /** Each has one thread, and is served by one thread of each node. */
  private static final int CLIENTS = 4;

  /** What {@code --json} prints. */
  record Result(@JsonUnwrapped Tally.Totals totals, @JsonUnwrapped Summary.Counts counts) {}

  @Spec private CommandSpec spec;

  @Mixin private InputOptions input;

  @Mixin private ValueOptions valueOptions;

  @Mixin private ClusterOptions cluster;

  @Option(
      names = "--label",
      converter = NotEmpty.class,
      paramLabel = "TEXT",
      description =
          "Names this file, and allows rows without an id. A run with the same label adds only what is missing. Another file needs another label.")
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

  /** A file whose rows are all good, as far as the file itself can show. */
  private record Checked(RowIntake.Contents contents, AfterCheck after) {}

  @Override
  public Integer call() throws IOException, InterruptedException {
    MadeUpIds ids = new MadeUpIds(label);
    try (InputStream bytes = input.open();
        Spool spool = openSpool()) {
      if (dryRun) {
        Summary.Counts counts = check(bytes, ids, spool).contents().counts();
        print(counts, "%s valid. Nothing was sent.".formatted(tasks(counts.valid())));
        return ExitCode.OK.number();
      }
      List<ViewqClient> clients = Stream.generate(cluster::client).limit(CLIENTS).toList();
      try {
        Checked file = check(bytes, ids, spool);
        checkLevel(clients.getFirst(), file.contents().level3Use());
        LabelUse labelUse = new LabelUse(clients.getFirst(), timeout, ids);
        checkAgainstCluster(clients.getFirst(), ids, labelUse, file);
        Tally.Totals totals = send(clients, ids, labelUse, spool, file);
        print(new Result(totals, file.contents().counts()), TallyText.summary(totals));
        totals.leftOut().stream().map(TallyText::describe).forEach(this::note);
        TallyText.remedies(totals).forEach(output::warn);
        return (totals.leftOut().isEmpty() ? ExitCode.OK : ExitCode.REFUSED).number();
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

  private Checked check(InputStream bytes, MadeUpIds ids, Spool spool)
      throws IOException, InterruptedException {
    Values values = valueOptions.values();
    Source source = input.rowsOf(bytes, values, /* needsIds= */ !ids.hasLabel());
    RowIntake.Contents contents;
    try (ProgressBar bar = new ProgressBar(err(), "Checking")) {
      contents =
          new RowIntake(source, values, input.defaults(), ids, spool)
              .readAll(rows -> bar.show(rows, InputOptions.shareRead(bytes)));
    }
    AfterCheck after = new AfterCheck(spool, ids);
    after.checkOrder(contents.bad());
    refuse(contents.bad());
    source.checkDestinations(contents.named());
    source.notes().forEach(this::note);
    values.changes().forEach(this::note);
    printCounts(contents.counts(), output.progress());
    return new Checked(contents, after);
  }

  /** Otherwise the rows before that one would go in, and the rest be refused. */
  private static void checkLevel(ViewqClient client, RowIntake.@Nullable FieldUse use) {
    if (use != null && ClusterFinder.mapOf(client).getRevision() < LEVEL_3_REVISION) {
      throw usage(
          "nothing was imported. Line %d has `%s`, which works only from level 3 on, and the cluster is below that. Run 'viewq cluster upgrade' once every node has viewq 0.5.0 or later."
              .formatted(use.line(), use.field()));
    }
  }

  private void checkAgainstCluster(
      ViewqClient client, MadeUpIds ids, LabelUse labelUse, Checked file)
      throws IOException, InterruptedException {
    BadRows bad = new BadRows();
    TaskReader reader = new TaskReader(client::zone, timeout);
    try {
      if (ids.hasLabel()) {
        warnOfUnasked(labelUse.refuseIfTaken(file.contents()));
      }
      file.after().checkRepeats(reader, reopensCancelled, bad);
      file.after().checkOutside(reader, reopensCancelled, bad);
    } catch (AccessException e) {
      throw new CommandException(ExitCode.DENIED, "nothing was imported. " + e.getMessage());
    } catch (ViewqException e) {
      throw new CommandException(
          ExitCode.UNAVAILABLE,
          "nothing was imported, since a zone did not answer (%s). See 'viewq status'."
              .formatted(e.getMessage()));
    }
    refuse(bad);
  }

  private void warnOfUnasked(Set<Integer> groups) {
    if (!groups.isEmpty()) {
      note(
          "Groups %s are not serving, so their zones were not asked whether the label names another file."
              .formatted(Terminal.ranges(List.copyOf(groups))));
    }
  }

  private void refuse(BadRows rows) {
    long bad = rows.count();
    if (bad > 0) {
      rows.complaints().forEach(this::note);
      throw usage(
          "%d %s bad, so nothing was imported".formatted(bad, bad == 1 ? "row is" : "rows are"));
    }
  }

  private Tally.Totals send(
      List<ViewqClient> clients, MadeUpIds ids, LabelUse labelUse, Spool spool, Checked file)
      throws IOException, InterruptedException {
    long rows = file.contents().counts().valid();
    try (ProgressBar bar = new ProgressBar(err(), "Sending");
        SignalNotice _ = new SignalNotice(() -> onInterrupt(bar))) {
      Upload upload =
          new Upload(
              clients,
              ids,
              labelUse,
              file.after(),
              reopensCancelled,
              timeout,
              tasks -> bar.show(tasks, (double) tasks / (double) rows));
      try {
        spool.forEach(upload::send);
        upload.finish();
        TaskReader reader = new TaskReader(clients.getFirst()::zone, timeout);
        upload.tally().findCalledOff(reader);
        file.after().findStalled(reader, upload.tally());
        return upload.tally().totals();
      } catch (TaskException e) {
        throw new CommandException(
            ExitCode.REFUSED,
            "the import stopped before a row that waits for '%s', which has finished and been forgotten meanwhile. At least %d of %d tasks are in. If that task was completed, take it out of `after`. %s"
                .formatted(
                    e.reply().getFailure().getTask(), upload.tally().present(), rows, RERUN));
      } catch (AccessException e) {
        throw new CommandException(
            ExitCode.DENIED,
            "%s At least %d of %d tasks are in. With another token, the same command adds what is missing."
                .formatted(e.getMessage(), upload.tally().present(), rows));
      } catch (ViewqException | CommandException e) {
        throw new CommandException(
            e instanceof CommandException own ? own.exitCode() : ExitCode.OUTCOME_UNKNOWN,
            "%s At least %d of %d tasks are in. %s"
                .formatted(e.getMessage(), upload.tally().present(), rows, RERUN));
      }
    }
  }

  private void onInterrupt(ProgressBar bar) {
    bar.close();
    Terminal.complain(err(), "interrupted. " + RERUN);
  }

  private static void printCounts(Summary.Counts counts, PrintWriter out) {
    if (!counts.queues().isEmpty()) {
      Table table = new Table("ZONE", "QUEUE", "TASKS");
      counts.queues().forEach(each -> table.row(each.zone(), each.queue(), each.tasks()));
      table.print(out);
    }
    out.printf(
        Locale.ROOT,
        "Rows: %,d. With an id: %,d. With a priority: %,d. With a lock: %,d.%n",
        counts.valid(),
        counts.withId(),
        counts.withPriority(),
        counts.withLock());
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
