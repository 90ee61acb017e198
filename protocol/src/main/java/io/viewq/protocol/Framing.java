package io.viewq.protocol;

/** The bytes around the native protocol's messages; {@code viewq.proto} describes them. */
public final class Framing {
  /** The protocol's version. */
  public static final int VERSION = 1;

  /** The {@code ClusterMap.revision} of this release. Below level 3, nodes give their level. */
  public static final int REVISION = 3;

  /** "VWQ" and the version: the first four bytes in each direction. */
  public static final int PREAMBLE = ('V' << 24) | ('W' << 16) | ('Q' << 8) | VERSION;

  /** The native port is this far above a node's HTTP port. */
  public static final int PORT_OFFSET = 1;

  private Framing() {}
}
