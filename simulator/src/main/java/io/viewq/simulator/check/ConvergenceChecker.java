package io.viewq.simulator.check;

import io.viewq.protocol.wire.QueueInfo;
import io.viewq.protocol.wire.QueueList;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import io.viewq.simulator.observe.Observation;
import io.viewq.simulator.observe.Observation.Answered;
import java.util.HashMap;
import java.util.Map;

/** Replicas that have delivered the same hold the same state: they answer the same reads alike. */
final class ConvergenceChecker extends Checker {
  private record Question(Request request, long position) {}

  private final Map<Question, Answered> firstAnswers = new HashMap<>();

  ConvergenceChecker(History history) {
    super(history);
  }

  @Override
  public void observe(Observation observation) {
    if (observation instanceof Answered answered && answered.reply().getPosition() > 0) {
      Request request = answered.attempt().operation().request();
      if (request.hasGetTask()
          || request.hasGetQueue()
          || request.hasListQueues()
          || request.hasGetHistory()
          || request.hasListTasks()) {
        Question question = new Question(request, answered.reply().getPosition());
        Answered first = firstAnswers.computeIfAbsent(question, _ -> answered);
        require(
            withoutAges(first.reply()).equals(withoutAges(answered.reply())),
            "two replicas hold different states at one position",
            first.attempt(),
            first.reply(),
            answered.attempt(),
            answered.reply());
      }
    }
  }

  /** How long a task has waited depends on when it is asked, and not only on the position. */
  private static Reply withoutAges(Reply reply) {
    if (reply.hasQueue()) {
      return reply.toBuilder().setQueue(withoutAge(reply.getQueue())).build();
    } else if (reply.hasQueues()) {
      QueueList.Builder queues = QueueList.newBuilder();
      reply.getQueues().getQueuesList().forEach(queue -> queues.addQueues(withoutAge(queue)));
      return reply.toBuilder().setQueues(queues).build();
    }
    return reply;
  }

  private static QueueInfo withoutAge(QueueInfo queue) {
    return queue.hasOldestReadyMs() ? queue.toBuilder().setOldestReadyMs(0).build() : queue;
  }
}
