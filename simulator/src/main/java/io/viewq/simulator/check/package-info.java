/**
 * One checker for each promise. They judge observations, and never look inside the code under test.
 */
@NullMarked
package io.viewq.simulator.check;

import org.jspecify.annotations.NullMarked;
