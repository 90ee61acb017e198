package io.viewq.bench.wide;

import static java.net.HttpURLConnection.HTTP_BAD_REQUEST;
import static java.net.HttpURLConnection.HTTP_OK;
import static java.util.stream.Collectors.joining;

import io.viewq.lab.traffic.HttpReplies;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.Write;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Runs a {@code viewq} process for each request. It spells only the fields that a tour uses. */
final class CommandDoor implements Door {
  private final Site site;

  CommandDoor(Site site) {
    this.site = site;
  }

  /** A command opens its own session, and nobody can tell when its claim has begun to wait. */
  @Override
  public boolean offers(Request request) {
    return !request.hasOpenSession() && request.getWrite().getWaitMs() == 0;
  }

  @Override
  public Reply call(Request request) throws IOException, InterruptedException {
    String payloads =
        request.getWrite().getEnqueue().getTasksList().stream()
            .map(task -> task.getPayload().toStringUtf8() + "\n")
            .collect(joining());
    List<String> words = new ArrayList<>(wordsOf(request).stream().map(Object::toString).toList());
    words.add(1, request.getZone());
    if (request.hasWrite()) {
      words.add("--worker=" + Plot.DEVICE);
    }
    Site.Printed printed = site.command(words, payloads);
    WrongAnswer.unless(!printed.json().isEmpty(), "viewq " + words.getFirst() + " answers");
    return HttpReplies.of(
        request, printed.succeeded() ? HTTP_OK : HTTP_BAD_REQUEST, printed.json());
  }

  private static List<Object> wordsOf(Request request) {
    return switch (request.getKindCase()) {
      case WRITE -> wordsOf(request.getWrite());
      case RESOLVE ->
          List.of(
              "resolve", request.getResolve().getSession() + ":" + request.getResolve().getSeq());
      case GET_TASK -> List.of("task", request.getGetTask().getTask());
      case GET_QUEUE -> List.of("queues", request.getGetQueue().getQueue());
      case LIST_QUEUES -> List.of("queues");
      case LIST_TASKS -> List.of("tasks", request.getListTasks().getQueue());
      case GET_WORKER -> List.of("worker", request.getGetWorker().getWorker());
      case GET_LOCK -> List.of("lock", request.getGetLock().getLock());
      default -> throw new IllegalArgumentException("no command makes " + request.getKindCase());
    };
  }

  private static List<Object> wordsOf(Write write) {
    return switch (write.getCommandCase()) {
      case ENQUEUE ->
          List.of(
              "enqueue",
              write.getEnqueue().getQueue(),
              "-",
              "--priority=" + write.getEnqueue().getTasks(0).getPriority());
      case CLAIM ->
          List.of("claim", write.getClaim().getQueues(0), "--max=" + write.getClaim().getMax());
      case CLAIM_TASK -> List.of("claim", "--task=" + write.getClaimTask().getTask());
      case COMPLETE ->
          List.of("complete", write.getComplete().getTask(), write.getComplete().getToken());
      case REQUEUE ->
          List.of("requeue", write.getRequeue().getTask(), write.getRequeue().getToken());
      case EXTEND -> List.of("extend", write.getExtend().getTask(), write.getExtend().getToken());
      case CANCEL -> List.of("cancel", write.getCancel().getTask());
      case RELEASE -> List.of("release", write.getRelease().getTask(), "--if-state=claimed");
      case UPDATE ->
          List.of(
              "update",
              write.getUpdate().getTask(),
              "--priority=" + write.getUpdate().getPriority());
      case CONFIGURE ->
          List.of(
              "configure",
              write.getConfigure().getQueue(),
              "--max-attempts=" + write.getConfigure().getMaxAttempts());
      case COMMAND_NOT_SET -> throw new IllegalArgumentException("a write has no command");
    };
  }
}
