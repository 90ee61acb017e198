# Half a surrogate pair, a request with an id, and TLS at a plain node

Topic: The Java client

Found by a model testing the clients.

## How it showed

Two task ids that were cut inside an emoji became one. `ViewqClient.call` never ended if the request had an `id`. A client with TLS tried a cluster without it for ever.

## Cause

Protobuf writes `?` for half of a pair. The caller's id was written after the client's, and won. A plain node's four bytes are less than a TLS header, so only its hanging up was seen.

## Fix

A request whose encoding has a `?` is decoded again, and refused if it differs; that covers every field, present and future. The id is cleared. The four bytes are recognised, and count as a refusal.

## Cost

The caller's thread scans each request, and decodes those that have a question mark.

## Test

`CallTest`, and `RejectionTest.tlsAtANodeWithoutItIsRefused`.
