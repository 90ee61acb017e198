/** What the sequencer does: order, stream, count, and change the view. */
package io.viewq.group.sequencer;
