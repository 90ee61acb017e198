# Payloads compared inexactly

Topic: The API

The first half was a [known limit](../decisions/changing-a-verb.md#comparing-payloads). The second was found by a model reading the code.

## How it showed

A repeated id was a `conflict` if its stored payload was over four times as large plus 4 KiB, even if only by spacing. And `{"a":1,"a":2}` counted as the same as `{"a":2,"a":1}`, in a
repeated id and in a retry, though most parsers read them differently.

## Cause

The limit spared an enqueue of 1,000 ids the reading of 256 MiB. The hash of an object was a sum over its members.

## Fix

From version 5 on, a payload over 4 KiB is stored with the hash of its meaning, and is compared by that. One without a hash is read whatever its size, and charged to the entry.
A member's hash includes how often its name has come before, so only payloads that repeat a name have a new hash. A retry of such a request from before the upgrade is sent with its former fingerprint.

## Cost

Each replica parses a payload over 4 KiB once as it is enqueued. Hashing keeps a map of each object's names, and a sender looks up each write's ID. None of that was timed.
Until the backlog from before the upgrade has gone, one enqueue can still read up to 256 MiB.

## Tests

`RepeatedIdTest` and `FingerprintTest`. `EarlierLogsTest` has the old answers, and the retry across the upgrade.
