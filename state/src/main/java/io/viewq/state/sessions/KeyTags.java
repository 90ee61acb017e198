package io.viewq.state.sessions;

/** The first bytes of this package's keys. Those below 0x80 belong to the tasks. */
final class KeyTags {
  static final int FORMAT = 0x80;
  static final int SESSION = 0x81;
  static final int WORKER = 0x82;
  static final int OPEN_KEY = 0x83;
  static final int STRAGGLER = 0x84;
  static final int RESULT_BLOCK = 0x85;
  static final int RESULT_TAIL = 0x86;
  static final int LASTING_OPEN_KEY = 0x87;
  static final int LAST_OPENING = 0x88;
  static final int FIRST_OF_ERA = 0x89;
  static final int RUNNING = 0x8C;
  static final int CARRIED_SESSIONS = 0x8D;

  /** Those from here on belong to the group's zones, revocations and level. */
  static final int END = 0xF0;

  private KeyTags() {}
}
