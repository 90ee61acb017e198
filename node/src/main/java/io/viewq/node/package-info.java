/** One running node: how its parts are put together, started and stopped. */
@NullMarked
package io.viewq.node;

import org.jspecify.annotations.NullMarked;
