/** Searches for tasks across zones, which ask many groups. */
@NullMarked
package io.viewq.api.search;

import org.jspecify.annotations.NullMarked;
