/** State transfer while the group runs. */
package io.viewq.group.transfer;
