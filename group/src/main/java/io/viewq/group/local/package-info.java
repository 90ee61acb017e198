/** What a replica knows and remembers, whatever its phase. */
package io.viewq.group.local;
