# The Java client missed its one way into the cluster

Topic: The Java client

Found by a model testing the clients.

## How it showed

- Behind a TCP balancer, a call after 20 idle seconds had no answer in minutes.
- There, it also stayed for ever with a node that was cut off from its peers.
- Given one name for five nodes, it dialled the frozen one for ever.
- With four of five machines off, a command failed whenever it drew the live one last.

## Cause

The rules for dialling assumed that an address is one node, that the map's addresses work, and that a silent node is busy and should be spared handshakes.

## Fix

A connection that no machine has taken costs no node anything, so it no longer slows the next dial. Nodes are dialled in the order of their last failures, after the seed that
served last, which also stays open while no replica can be reached. A given address is dialled anew if its node says `NO_QUORUM` and no other is ready, and so is a silent one whose name has others.
The address that was left goes last.

## Cost

While its group is down, a client behind a balancer makes a handshake every 16 s, and five sooner.

## Test

`WayInTest`.
