/** The two ports on which a node serves clients: HTTP and the native protocol. */
@NullMarked
package io.viewq.api;

import org.jspecify.annotations.NullMarked;
