package io.viewq.api.connection;

/** The interfaces by which a request can arrive. */
public enum Port {
  HTTP,
  NATIVE
}
