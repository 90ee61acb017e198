package io.viewq.storage.store;

/**
 * What the store takes of the disk.
 *
 * @param unflushedBytes writes that are in memory, and will need about as much
 * @param resultBytes the part of the files and of those writes that the retry window will give back
 * @param finishingBytes how much more it will take once all tasks are finished
 * @param promisedBytes the part of that which large results may not take. It leaves out the tasks
 *     of earlier releases, for which the disk may never have had the room
 */
public record StoreUsage(
    long fileBytes,
    long unflushedBytes,
    long resultBytes,
    long finishingBytes,
    long promisedBytes) {}
