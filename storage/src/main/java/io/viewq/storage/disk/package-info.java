/** The few file operations that durability rests on, so that they can be simulated. */
@NullMarked
package io.viewq.storage.disk;

import org.jspecify.annotations.NullMarked;
