package io.viewq.service;

import io.viewq.state.sessions.SessionNames;

/** Has its session's number, since every write that is applied may be looked up by it. */
record OperationId(long session, long seq) {
  static OperationId of(String session, long seq) {
    return new OperationId(SessionNames.numberIn(session), seq);
  }
}
