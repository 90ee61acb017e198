/** Gets each request to a replica that can serve it, here or on another node. */
@NullMarked
package io.viewq.server.relay;

import org.jspecify.annotations.NullMarked;
