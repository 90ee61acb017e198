/** A chain's head office, which sends tasks to all sites and reads their events. */
@NullMarked
package io.viewq.lab.office;

import org.jspecify.annotations.NullMarked;
