/** Replacing the sequencer: agree, wedge, cut and install. */
package io.viewq.group.flush;
