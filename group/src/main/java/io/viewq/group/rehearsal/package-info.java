/** A whole group in memory, on which a node rehearses failovers. */
package io.viewq.group.rehearsal;
