# The Java client followed the map into another cluster

Topic: The Java client

Found by a model testing the clients.

## How it showed

Given only a tunnel to one cluster, `viewq enqueue` exited 0 four times, and all four tasks were in another, which ran on the client's machine at the same addresses.
A client that slept through a restore kept the old cluster's map if the new one had the same version, and hung when its one working node died.

## Cause

The client dialled the map's addresses without saying which cluster it meant, and took any map with another id. A version was compared without its cluster's id.

## Fix

Each connection to a learned address presents the id of the map that named it, so another cluster refuses it before it takes a request. That refusal never ends a call, since the
application's settings are not at fault. Only a given address can so show a new id, and then the map, the routes and the learned links are all dropped, even on a mere heading.

## Cost

One more small frame on each learned connection. After a restore, a client needs one of its given addresses to lead to the new cluster.

## Test

`AnotherClusterTest`.
