/** The feed of all zones' events, which a node puts together from its groups' feeds. */
@NullMarked
package io.viewq.api.feed;

import org.jspecify.annotations.NullMarked;
