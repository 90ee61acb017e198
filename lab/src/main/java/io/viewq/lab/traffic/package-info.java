/**
 * A fleet that uses the whole API through both interfaces, misbehaves as clients may, and records
 * it all.
 */
@NullMarked
package io.viewq.lab.traffic;

import org.jspecify.annotations.NullMarked;
