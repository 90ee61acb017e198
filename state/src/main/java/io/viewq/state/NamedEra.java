package io.viewq.state;

import io.viewq.state.events.CursorFormat;
import io.viewq.state.events.EventCursor;
import io.viewq.state.events.Scope;
import io.viewq.state.sessions.SessionNames;
import io.viewq.state.validation.ValidRequest;

/** Tells from a request's session, generation or cursor which era its client has met. */
public final class NamedEra {
  private NamedEra() {}

  /**
   * Returns 0 if it names none. A session's number is its era's plus a position, so its era comes
   * out one too high for each million by which that is past the group's position here.
   */
  public static long in(ValidRequest valid, long position) {
    return switch (valid.kind()) {
      case WRITE, RESOLVE -> ofSession(SessionNames.numberIn(valid.session()), position);
      case GET_OPERATION ->
          ofSession(
              SessionNames.numberIn(valid.request().getGetOperation().getSession()), position);
      case OPEN_SESSION -> ofSession(valid.request().getOpenSession().getReplaces(), position);
      case READ_EVENTS -> {
        EventCursor.InGroup cursor =
            CursorFormat.parseOne(
                Scope.of(valid.request()), valid.request().getReadEvents().getAfter());
        yield cursor == null ? 0 : cursor.place().era();
      }
      default -> 0;
    };
  }

  private static long ofSession(long number, long position) {
    return Math.max(0, number - position) / StateMachine.NUMBERS_PER_ERA;
  }
}
