package io.viewq.storage.store;

/**
 * What the store takes of the disk.
 *
 * @param unflushedBytes writes that are in memory, and will need about as much
 * @param resultBytes the part of the files and of those writes that the retry window will give back
 * @param finishingBytes how much more it will take once all tasks are finished
 */
public record StoreUsage(
    long fileBytes, long unflushedBytes, long resultBytes, long finishingBytes) {}
