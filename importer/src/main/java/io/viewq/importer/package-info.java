/** Checks a whole file of tasks, then sends it. */
@NullMarked
package io.viewq.importer;

import org.jspecify.annotations.NullMarked;
