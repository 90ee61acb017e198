/** Gets each request to a replica that can serve it, here or on another node. */
@NullMarked
package io.viewq.node.relay;

import org.jspecify.annotations.NullMarked;
