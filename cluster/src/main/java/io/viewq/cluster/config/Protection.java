package io.viewq.cluster.config;

/** What keeps strangers out of a cluster. */
public enum Protection {
  /** All its hosts are loopback addresses, so only the machine's own users can reach it. */
  LOOPBACK,
  /** TLS on every port, with certificates for peers and tokens for clients. */
  SECURE,
  /** Nothing: its operator trusts the whole network. */
  INSECURE
}
