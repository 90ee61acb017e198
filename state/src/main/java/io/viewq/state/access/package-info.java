/** How a node tells its groups which bearer tokens are revoked. */
@NullMarked
package io.viewq.state.access;

import org.jspecify.annotations.NullMarked;
