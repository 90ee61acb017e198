package io.viewq.storage.store;

/**
 * What the store takes of the disk.
 *
 * @param unflushedBytes writes that are in memory, and will need about as much
 * @param resultBytes the part of the files and of those writes that the retry window will give back
 * @param rows an estimate of how many rows the unfinished tasks and the sessions have
 */
public record StoreUsage(long fileBytes, long unflushedBytes, long resultBytes, long rows) {}
