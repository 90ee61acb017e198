package io.viewq.node.standby;

import io.viewq.loop.Scheduler;
import io.viewq.node.peer.RelayLinks;
import io.viewq.storage.disk.Disk;
import java.util.concurrent.Executor;

/**
 * What standbys use of the world outside, beyond what all of a node's groups share.
 *
 * @param links are for {@code loop}, which also compresses what they carry
 * @param disk the data directory, which has the spool
 * @param spoolThread may block on that
 * @param spoolFileBytes the steps in which the spool gives its space back
 */
public record StandbyMeans(
    RelayLinks links, Scheduler loop, Disk disk, Executor spoolThread, int spoolFileBytes) {}
