/** A replica's log and its entries. */
package io.viewq.group.log;
