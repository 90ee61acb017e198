/** The feed of all zones' events, which a node puts together from its groups' feeds. */
@NullMarked
package io.viewq.server.feed;

import org.jspecify.annotations.NullMarked;
