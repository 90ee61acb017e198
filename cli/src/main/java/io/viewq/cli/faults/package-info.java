/** {@code viewq faults}: fault runs on real processes, and their reports. */
@NullMarked
package io.viewq.cli.faults;

import org.jspecify.annotations.NullMarked;
