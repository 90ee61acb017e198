package io.viewq.storage.store;

/**
 * What the store takes of the disk.
 *
 * @param unflushedBytes writes that are in memory, and will need about as much
 * @param resultBytes the part of the files and of those writes that the retry window will give back
 * @param tasks how many are unfinished, as of each group's last write
 * @param taskBytes about how much of the files finishing them all would free
 */
public record StoreUsage(
    long fileBytes, long unflushedBytes, long resultBytes, long tasks, long taskBytes) {}
