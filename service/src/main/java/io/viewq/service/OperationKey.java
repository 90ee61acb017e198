package io.viewq.service;

import io.viewq.state.sessions.SessionNames;

/** Has its session's number, since every write that is applied may be looked up by it. */
record OperationKey(long session, long seq) {
  static OperationKey of(String session, long seq) {
    return new OperationKey(SessionNames.numberIn(session), seq);
  }
}
