package io.viewq.state.compatibility;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.InvalidProtocolBufferException;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.Write;
import io.viewq.rows.RowWriter;
import io.viewq.state.LogMessage;
import io.viewq.state.LogReader;
import io.viewq.state.RequestTiming;
import io.viewq.state.tasks.Dice;
import io.viewq.state.tasks.LogVersion;
import io.viewq.state.tasks.UnusedIdsHint;
import io.viewq.state.validation.InvalidRequestException;
import io.viewq.state.validation.ValidRequest;
import java.lang.reflect.AccessibleObject;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Holds the check of writes to that of release 0.4.0, which had protobuf parse every frame: the
 * same refusals to the letter, the same fingerprints, and messages that it reads as the same. This
 * release must read all that either of them logs. {@code -Dviewq.frames=N} tries more frames.
 */
class SameChecksAsFrozenReleaseTest {
  private static final int FRAMES = 60_000;

  private final Map<Write.CommandCase, Integer> accepted = new EnumMap<>(Write.CommandCase.class);
  private final Set<String> refusals = new HashSet<>();
  private int rewritten;

  @Test
  void bothReleasesMakeTheSameOfAnyFrame(@TempDir Path classes) throws Exception {
    RandomFrames frames = new RandomFrames(new Dice(Long.getLong("viewq.firstSeed", 0)));
    try (ReleaseClasses release = ReleaseClasses.frozen(classes)) {
      ReleasedCheck released = new ReleasedCheck(release);
      for (int i = Integer.getInteger("viewq.frames", FRAMES); i > 0; i--) {
        byte[] frame = frames.next();
        try {
          compare(frame, released);
        } catch (RuntimeException | AssertionError e) {
          throw new AssertionError(HexFormat.of().formatHex(frame), e);
        }
      }
    }
    assertThat(accepted).hasSize(Write.CommandCase.values().length - 1);
    assertThat(accepted.values()).allMatch(count -> count > 200);
    assertThat(rewritten).isGreaterThan(200);
    assertThat(refusals).hasSizeGreaterThan(150);
  }

  private void compare(byte[] frame, ReleasedCheck released) throws Exception {
    if (isOfAnotherKind(frame)) {
      return;
    }
    Object old = released.check(frame);
    if (isSessionlessEnqueue(frame)) { // It refuses them all, and nodes do below level 3.
      assertThat(old).isInstanceOf(String.class);
      return;
    } else if (!(old instanceof String) && !released.isWrite(old)) {
      return; // It is of another kind, and is damaged in a field that was added since.
    }
    ValidRequest valid;
    try {
      valid = ValidRequest.of(frame);
    } catch (InvalidRequestException e) {
      assertThat(e.reply().getFailure().getCodeValue() + " " + e.getMessage()).isEqualTo(old);
      refusals.add(String.valueOf(e.getMessage()).replaceAll("[0-9]", ""));
      return;
    }
    assertThat(old).isNotInstanceOf(String.class);
    accepted.merge(valid.command(), 1, Integer::sum);
    rewritten += ValidRequest.ofUsualWrite(frame) == null ? 1 : 0;
    assertThat(valid.request()).isEqualTo(Request.parseFrom(frame));
    assertThat(valid.formerFingerprint()).isEqualTo(released.formerFingerprintOf(old));
    assertThat(released.read(messageFor(valid))).isEqualTo(released.read(released.messageFor(old)));
    // This release skips a command with a field that it does not expect, and 0.4.0 applies it.
    for (byte[] message : List.of(messageFor(valid), released.messageFor(old))) {
      assertThat(new LogReader().read(ByteBuffer.wrap(message))).isNotNull();
    }
    assertThat(ValidRequest.of(valid.request()).isCopyOf(valid)).isTrue();
  }

  private static boolean isSessionlessEnqueue(byte[] frame) {
    try {
      Write write = Request.parseFrom(frame).getWrite();
      return write.hasEnqueue() && write.getSession().isEmpty() && write.getSeq() == 0;
    } catch (InvalidProtocolBufferException _) {
      return false;
    }
  }

  /** Such requests have gained fields since. */
  private static boolean isOfAnotherKind(byte[] frame) {
    try {
      Request request = Request.parseFrom(frame);
      return !request.hasWrite() && request.getKindCase() != Request.KindCase.KIND_NOT_SET;
    } catch (InvalidProtocolBufferException _) {
      return false;
    }
  }

  private static byte[] messageFor(ValidRequest valid) {
    return new LogMessage(
            LogMessage.Kind.REQUEST, 1, RequestTiming.NONE, valid.fingerprint(), valid)
        .encode(LogVersion.V7, UnusedIdsHint.UNKNOWN, new RowWriter());
  }

  /** Calls release 0.4.0's classes, which this build cannot name. */
  private static final class ReleasedCheck {
    private final Class<?> message;
    private final Method decode;
    private final Method check;
    private final Object kind;
    private final Object terms;

    ReleasedCheck(ReleaseClasses release) throws ReflectiveOperationException {
      Class<?> valid = release.load("io.viewq.dispatch.validation.ValidRequest");
      message = release.load("io.viewq.dispatch.LogMessage");
      decode =
          release
              .load("io.viewq.server.api.binary.Frames")
              .getDeclaredMethod("decode", byte[].class);
      check = valid.getMethod("of", decode.getReturnType());
      kind = release.load("io.viewq.dispatch.LogMessage$Kind").getEnumConstants()[0];
      terms = opened(release.load("io.viewq.dispatch.Terms").getDeclaredField("NONE")).get(null);
    }

    /** Returns the valid request, or the code and text of its refusal. */
    Object check(byte[] frame) throws ReflectiveOperationException {
      try {
        return check.invoke(null, opened(decode).invoke(null, (Object) frame));
      } catch (InvocationTargetException e) {
        Object failure = get(get(e.getCause(), "reply"), "getFailure");
        return get(failure, "getCodeValue") + " " + get(failure, "getMessage");
      }
    }

    boolean isWrite(Object request) throws ReflectiveOperationException {
      return (boolean) get(get(request, "request"), "hasWrite");
    }

    Object formerFingerprintOf(Object request) throws ReflectiveOperationException {
      return get(request, "formerFingerprint");
    }

    byte[] messageFor(Object request) throws ReflectiveOperationException {
      Object made =
          opened(message.getDeclaredConstructors()[0])
              .newInstance(kind, 1L, terms, get(request, "fingerprint"), get(request, "request"));
      return (byte[]) get(made, "encode");
    }

    Object read(byte[] bytes) throws ReflectiveOperationException {
      return requireNonNull(
          opened(message.getDeclaredMethod("decode", ByteBuffer.class))
              .invoke(null, ByteBuffer.wrap(bytes)));
    }

    private static <T extends AccessibleObject> T opened(T member) {
      member.setAccessible(true);
      return member;
    }

    private static Object get(Object target, String method) throws ReflectiveOperationException {
      return opened(target.getClass().getDeclaredMethod(method)).invoke(target);
    }
  }
}
