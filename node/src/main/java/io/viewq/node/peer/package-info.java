/** Connections between nodes: who may open one, what it carries, and how it is kept up. */
@NullMarked
package io.viewq.node.peer;

import org.jspecify.annotations.NullMarked;
