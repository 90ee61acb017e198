/** Simulated devices, faults and the history checker for real processes. */
@NullMarked
package io.viewq.lab;

import org.jspecify.annotations.NullMarked;
