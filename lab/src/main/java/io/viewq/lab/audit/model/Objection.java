package io.viewq.lab.audit.model;

import com.google.protobuf.MessageLite;
import io.viewq.lab.history.Text;

/** An answer that the model rules out. The model is of no use after one. */
public final class Objection extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final Rule rule;

  Objection(Rule rule, String reason) {
    super(reason);
    this.rule = rule;
  }

  public Rule rule() {
    return rule;
  }

  static void requireSame(MessageLite expected, MessageLite actual) {
    if (!expected.equals(actual)) {
      throw new Objection(Rule.RESULT, "expected " + Text.of(expected));
    }
  }
}
