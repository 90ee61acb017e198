package io.viewq.state.validation;

import static io.viewq.state.validation.InvalidRequestException.invalid;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.InvalidProtocolBufferException;
import io.viewq.protocol.Limits;
import io.viewq.protocol.wire.Bearer;
import io.viewq.protocol.wire.NewTask;
import io.viewq.protocol.wire.QueueSet;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.Write;
import io.viewq.state.hashing.JsonMeaning.RepeatedNames;
import io.viewq.state.validation.LogDraft.Gap;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Checks the frame of a write, and drafts its message for the log as it goes. It is the only check
 * of writes: one from HTTP or from another node comes here as a frame too.
 *
 * <p>It takes a frame as encoders write it. Any other is first rewritten by protobuf, which knows
 * how repeated fields merge. So is one that fails, so that the refusal names the same fault however
 * the frame was laid out.
 */
final class WriteCheck {
  private static final ThreadLocal<WriteCheck> OF_THREAD = ThreadLocal.withInitial(WriteCheck::new);

  private final WireMessage request = new WireMessage();
  private final LogDraft.Builder draft = new LogDraft.Builder();

  private WriteCheck() {}

  /** Returns null unless the frame is a valid write, and needs no rewriting. */
  static @Nullable CheckedWrite asSent(byte[] frame) {
    try {
      // The limit on a command's size is on the size that protobuf gives it.
      return frame.length > Limits.REQUEST_BYTES
          ? null
          : OF_THREAD.get().check(frame, /* isRewritten= */ false, RepeatedNames.ORDERED);
    } catch (InvalidRequestException _) {
      return null;
    }
  }

  /** Takes a request that has a write. */
  static CheckedWrite of(Request request, RepeatedNames repeats) throws InvalidRequestException {
    return requireNonNull(
        OF_THREAD.get().check(request.toByteArray(), /* isRewritten= */ true, repeats));
  }

  static String check(NewTask task) throws InvalidRequestException {
    WriteCheck check = OF_THREAD.get();
    byte[] frame = task.toByteArray();
    try {
      CheckedWrite checked = new CheckedWrite(frame);
      var _ =
          new CommandCheck(checked, check.draft, RepeatedNames.ORDERED)
              .newTask(check.request.open(frame, WireSchema.NEW_TASK));
      return checked.level3Field;
    } finally {
      check.clear();
    }
  }

  private void clear() {
    request.close();
    draft.clear();
  }

  private @Nullable CheckedWrite check(byte[] frame, boolean isRewritten, RepeatedNames repeats)
      throws InvalidRequestException {
    try {
      if (!request.open(frame, WireSchema.REQUEST).has(Request.WRITE_FIELD_NUMBER)) {
        return null;
      }
      request.requireAllKnown();
      CheckedWrite checked = new CheckedWrite(frame);
      draft.copy(request, Request.ZONE_FIELD_NUMBER);
      draft.leave(Gap.ACTING_AS);
      WireMessage write = request.message(Request.WRITE_FIELD_NUMBER, WireSchema.WRITE);
      checkEnvelope(write, checked);
      if (write.has(Write.ONLY_FROM_FIELD_NUMBER)) {
        checked.onlyFrom = onlyFrom(write, checked.command, isRewritten);
      }
      new CommandCheck(checked, draft, repeats).commandOf(write);
      checked.zone = Fields.name("zone", request.text(Request.ZONE_FIELD_NUMBER));
      checked.requester = requester(isRewritten);
      checked.id = request.int64(Request.ID_FIELD_NUMBER);
      checked.withoutPayloads = request.bool(Request.WITHOUT_PAYLOADS_FIELD_NUMBER);
      checked.draft = draft.build();
      return checked;
    } finally {
      clear();
    }
  }

  private void checkEnvelope(WireMessage write, CheckedWrite checked)
      throws InvalidRequestException {
    write.requireAllKnown();
    long commands = write.fields() & WireSchema.COMMANDS;
    if (Long.bitCount(commands) > 1) {
      throw WireMessage.irregular();
    } else if (commands != 0) {
      checked.command = Write.CommandCase.forNumber(Long.numberOfTrailingZeros(commands));
    }
    checked.session = write.text(Write.SESSION_FIELD_NUMBER);
    checked.seq = write.int64(Write.SEQ_FIELD_NUMBER);
    checked.after = write.int64(Write.AFTER_FIELD_NUMBER);
    checked.afterApplied = write.bool(Write.AFTER_APPLIED_FIELD_NUMBER);
    checked.waitMillis = write.int32(Write.WAIT_MS_FIELD_NUMBER);
    checked.isSessionless =
        checked.command == Write.CommandCase.ENQUEUE
            && checked.session.isEmpty()
            && checked.seq == 0;
    if (!checked.isSessionless) {
      Fields.operationId(checked.session, checked.seq);
    }
    if (checked.after != 0 && Long.compareUnsigned(checked.after, checked.seq) >= 0) {
      throw invalid("`after` must be 0 or an earlier `seq` than this operation's own.");
    }
    Fields.range("wait_ms", checked.waitMillis, 0, Limits.WAIT_MILLIS);
    if (checked.waitMillis != 0 && checked.command != Write.CommandCase.CLAIM) {
      throw invalid("Only a claim on `queues` can wait. Leave out `wait_ms`.");
    }
    draft.copy(write, Write.SESSION_FIELD_NUMBER);
    draft.out.unsigned(checked.seq).unsigned(checked.after).flag(checked.afterApplied);
    draft.leave(Gap.BEARER);
  }

  /** Protobuf reads the set, so {@link RequestParser} must first have bounded its size. */
  private static QueueSet onlyFrom(
      WireMessage write, Write.CommandCase command, boolean isRewritten)
      throws InvalidRequestException {
    if (!isRewritten) {
      throw WireMessage.irregular();
    }
    int field = Write.ONLY_FROM_FIELD_NUMBER;
    QueueSet queues;
    try {
      queues =
          QueueSet.parseFrom(
              ByteBuffer.wrap(write.frame(), write.offset(field), write.length(field)));
    } catch (InvalidProtocolBufferException _) {
      throw WireMessage.irregular();
    }
    Fields.allKnown(queues);
    if (command != Write.CommandCase.CLAIM_TASK && command != Write.CommandCase.UPDATE) {
      throw invalid("Only `claim_task` and `update` take `only_from`. Leave it out.");
    }
    int count = queues.getNamesCount() + queues.getPrefixesCount();
    Fields.count("only_from", count, Limits.QUEUES_PER_TOKEN);
    for (List<String> texts : List.of(queues.getNamesList(), queues.getPrefixesList())) {
      for (String text : texts) {
        Fields.text("only_from", text);
      }
    }
    return queues;
  }

  private Requester requester(boolean isRewritten) throws InvalidRequestException {
    String actingAs = request.text(Request.ACTING_AS_FIELD_NUMBER);
    if (!actingAs.isEmpty()) {
      Fields.name("acting_as", actingAs);
    }
    if (!request.has(Request.BEARER_FIELD_NUMBER)) {
      return Requester.of(actingAs, null);
    }
    // A newer node may say more about a token, which is no reason to refuse what it passes on.
    WireMessage bearer = request.message(Request.BEARER_FIELD_NUMBER, WireSchema.BEARER);
    if (bearer.hasUnknown() && !isRewritten) {
      throw WireMessage.irregular();
    }
    return Requester.of(
        actingAs,
        Bearer.newBuilder()
            .setToken(bearer.int64(Bearer.TOKEN_FIELD_NUMBER))
            .setScope(bearer.int64(Bearer.SCOPE_FIELD_NUMBER))
            .setName(bearer.int64(Bearer.NAME_FIELD_NUMBER))
            .setIssuedSecond(bearer.int64(Bearer.ISSUED_SECOND_FIELD_NUMBER))
            .build());
  }
}
