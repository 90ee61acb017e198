/** {@code viewq bench}: its options, its run and its report. */
@NullMarked
package io.viewq.lab.bench;

import org.jspecify.annotations.NullMarked;
