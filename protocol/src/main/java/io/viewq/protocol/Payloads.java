package io.viewq.protocol;

import com.google.protobuf.ByteString;
import io.viewq.protocol.wire.ClaimedTask;
import io.viewq.protocol.wire.Claims;
import io.viewq.protocol.wire.Reply;
import java.util.List;
import java.util.stream.Collectors;

/** Serves {@code Request.without_payloads}. */
public final class Payloads {
  private static final ByteString NULL = ByteString.copyFromUtf8("null");

  private Payloads() {}

  /** Returns the reply with a null payload in each claimed task. */
  public static Reply leftOutOf(Reply reply) {
    Reply.Builder lean = reply.toBuilder();
    if (reply.hasClaims()) {
      lean.setClaims(leftOutOf(reply.getClaims()));
    } else if (reply.getCompleted().hasNext()) {
      lean.setCompleted(
          reply.getCompleted().toBuilder().setNext(leftOutOf(reply.getCompleted().getNext())));
    } else if (reply.hasSessionOpened()) {
      List<ClaimedTask> held = leftOutOf(reply.getSessionOpened().getHeldList());
      lean.setSessionOpened(reply.getSessionOpened().toBuilder().clearHeld().addAllHeld(held));
    } else if (reply.hasWorker()) {
      List<ClaimedTask> held = leftOutOf(reply.getWorker().getHeldList());
      lean.setWorker(reply.getWorker().toBuilder().clearHeld().addAllHeld(held));
    } else if (reply.getResolved().hasOriginal()) {
      lean.setResolved(
          reply.getResolved().toBuilder()
              .setOriginal(leftOutOf(reply.getResolved().getOriginal())));
    }
    return lean.build();
  }

  private static Claims leftOutOf(Claims claims) {
    return claims.toBuilder().clearTasks().addAllTasks(leftOutOf(claims.getTasksList())).build();
  }

  private static List<ClaimedTask> leftOutOf(List<ClaimedTask> tasks) {
    return tasks.stream()
        .map(task -> task.toBuilder().setPayload(NULL).build())
        .collect(Collectors.toList());
  }
}
