/** The replica as its host drives it. */
package io.viewq.group.replica;
