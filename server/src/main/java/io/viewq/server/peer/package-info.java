/** Connections between nodes: who may open one, what it carries, and how it is kept up. */
@NullMarked
package io.viewq.server.peer;

import org.jspecify.annotations.NullMarked;
