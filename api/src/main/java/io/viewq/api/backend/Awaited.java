package io.viewq.api.backend;

/** What keeps a replica from being ready, as far as a program acts on that. */
public enum Awaited {
  /** It is sound, and lacks only the directory's word. */
  DIRECTORY,
  /** It has stopped at an entry, and keeps its log. */
  MENDED_PROGRAM,
  OTHER
}
