package io.viewq.cli.zone;

import static io.viewq.admin.CommandException.usage;

import io.viewq.protocol.wire.Where;
import java.util.Optional;
import java.util.function.Consumer;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** A command that changes one task by its id, or all with a tag or in a queue. */
@SuppressWarnings("NullAway.Init") // Picocli sets the fields.
abstract class ChangeTasksCommand extends WriteCommand {
  @Parameters(index = "1", arity = "0..1", paramLabel = "TASK")
  private Optional<String> task;

  @Option(
      names = "--tag",
      paramLabel = "TAG",
      description = "In place of TASK: all tasks with this tag.")
  private Optional<String> tag;

  @Option(
      names = "--in-queue",
      paramLabel = "QUEUE",
      description = "In place of TASK: all tasks in this queue, or those there with --tag.")
  private Optional<String> queue;

  /** Hands the choice to one of the two. */
  final void giveTasksTo(Consumer<String> one, Consumer<Where> many) {
    if (task.isPresent() == (tag.isPresent() || queue.isPresent())) {
      throw usage("name either one TASK, or many with --tag or --in-queue");
    }
    Where.Builder where = Where.newBuilder();
    tag.ifPresent(where::setTag);
    queue.ifPresent(where::setQueue);
    task.ifPresentOrElse(one, () -> many.accept(where.build()));
  }
}
