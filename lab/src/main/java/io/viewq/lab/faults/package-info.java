/** Runs the recording fleet against real processes while breaking them. */
@NullMarked
package io.viewq.lab.faults;

import org.jspecify.annotations.NullMarked;
