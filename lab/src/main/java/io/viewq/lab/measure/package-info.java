/** Turns what devices went through into throughput, percentiles and a timeline. */
@NullMarked
package io.viewq.lab.measure;

import org.jspecify.annotations.NullMarked;
