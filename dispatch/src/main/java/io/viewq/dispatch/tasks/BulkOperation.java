package io.viewq.dispatch.tasks;

import io.viewq.dispatch.store.Key;
import io.viewq.dispatch.store.RowReader;
import io.viewq.dispatch.store.RowWriter;
import io.viewq.protocol.Requests;
import io.viewq.protocol.wire.Recalled;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Where;
import io.viewq.protocol.wire.Write;
import org.jspecify.annotations.Nullable;

/**
 * A {@code cancel}, {@code update} or {@code release} with a {@code where}, and how far it has got.
 * The first of those is a <em>recall</em>.
 *
 * <p>It has no list of its tasks. Each change of a task is an event, so a task that matches, and
 * has had no event since the operation began, matched then and has not been dealt with. Such a task
 * is <em>pending</em>. Whatever would change a pending task {@linkplain BulkChanges#catchUp deals
 * with it} first, unless the operation is a release, which spares what has changed.
 */
final class BulkOperation {
  /**
   * The moment at which it began: the number of the next event, the last ticket, and group time.
   */
  record Start(long event, long ticket, long millis) {}

  final long number;
  final String zone;
  final String worker;
  final Write command;
  final Start start;
  final @Nullable String tag;
  final @Nullable String queue;

  /** For a recall: the index of the tasks that have come to match since, but for held ones. */
  final Key spared;

  /** See {@link BulkWalk}. */
  Rank cursor = Rank.LOWEST;

  long changedTasks;

  /** For a recall: how many of its tasks were held as it began. */
  long heldTasks;

  BulkOperation(long number, String zone, String worker, Write command, Start start) {
    this.number = number;
    this.zone = zone;
    this.worker = worker;
    this.command = command;
    this.start = start;
    Where where = Requests.whereOf(command).orElseThrow();
    this.tag = where.hasTag() ? where.getTag() : null;
    this.queue = where.hasQueue() ? where.getQueue() : null;
    this.spared = Keys.spared(number);
  }

  boolean isRecall() {
    return command.hasCancel();
  }

  boolean takesTag(@Nullable String name) {
    return tag == null || tag.equals(name);
  }

  boolean takesQueue(String name) {
    return queue == null || queue.equals(name);
  }

  boolean matches(Task task) {
    return takesTag(task.tag) && takesQueue(task.queue) && zone.equals(task.zone);
  }

  boolean isPending(Task task) {
    return task.lastEvent < start.event() && matches(task);
  }

  Result result() {
    Reply.Builder reply = Reply.newBuilder();
    if (isRecall()) {
      reply.setRecalled(
          Recalled.newBuilder().setCancelled(changedTasks).setCancelRequested(heldTasks));
    } else if (command.hasUpdate()) {
      reply.setUpdated(changedTasks);
    } else {
      reply.setReleased(changedTasks);
    }
    return new Result.Other(reply.build());
  }

  void write(RowWriter out) {
    out.unsigned(number).text(zone).text(worker).bytes(command.toByteString());
    out.unsigned(start.event()).unsigned(start.ticket()).unsigned(start.millis());
    cursor.write(out).unsigned(changedTasks).unsigned(heldTasks);
  }

  static BulkOperation read(RowReader in) {
    BulkOperation operation =
        new BulkOperation(
            in.unsigned(),
            in.text(),
            in.text(),
            in.message(Write.parser()),
            new Start(in.unsigned(), in.unsigned(), in.unsigned()));
    operation.cursor = Rank.read(in);
    operation.changedTasks = in.unsigned();
    operation.heldTasks = in.unsigned();
    return operation;
  }
}
