/** Runs the deterministic replicas, dispatchers and failure detector on real threads. */
@NullMarked
package io.viewq.node.host;

import org.jspecify.annotations.NullMarked;
