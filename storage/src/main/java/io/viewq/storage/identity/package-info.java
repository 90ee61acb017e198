/** Whose a data directory is, and whether anything proves that it is current. */
@NullMarked
package io.viewq.storage.identity;

import org.jspecify.annotations.NullMarked;
