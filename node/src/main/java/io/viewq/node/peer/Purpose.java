package io.viewq.node.peer;

/** What a connection between two nodes is for. Each purpose has its own thread. */
public enum Purpose {
  /** The messages of all the groups that the two share. */
  DATA(1, 2_000, 16 << 20),
  /** Heartbeats, which must never queue behind data. */
  HEARTBEAT(2, 1_000, 1 << 10),
  /** Clients' requests that the dialling node passes on, and their replies. */
  RELAY(3, 1_000, 32 << 20),
  /** Nothing but its end; see {@link Lifelines}. */
  LIFELINE(4, Integer.MAX_VALUE, 0),
  /** The cluster's map, and proposals to change it. */
  DIRECTORY(5, 2_000, 4 << 20),
  /** What a standby's copies pull. Only a map of level 3 has a node dial one. */
  STANDBY(6, 5_000, 16 << 20);

  final byte code;

  /** A link that is silent for so long is closed: a new one is quicker than TCP's back-off. */
  final int silenceMillis;

  final int maxFrameBytes;

  Purpose(int code, int silenceMillis, int maxFrameBytes) {
    this.code = (byte) code;
    this.silenceMillis = silenceMillis;
    this.maxFrameBytes = maxFrameBytes;
  }

  static Purpose of(byte code) {
    for (Purpose purpose : values()) {
      if (purpose.code == code) {
        return purpose;
      }
    }
    throw new BadFrameException("its hello names the unknown purpose " + code);
  }
}
