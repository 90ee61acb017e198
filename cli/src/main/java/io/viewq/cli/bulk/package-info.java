/** {@code viewq import}: checks a whole file of tasks, then sends it. */
@NullMarked
package io.viewq.cli.bulk;

import org.jspecify.annotations.NullMarked;
