# A search believed a node that was cut off

Topic: The API

Found by a model testing the commands.

## How it showed

With one node cut off from its peers, `viewq holder` said that no group served in 13 of 40 runs. `search`, `overdue`, `dead`, `zones` and `resume` read in the same way.

## Cause

A node reports the groups that it cannot reach in a successful page, so the client saw no reason to ask another.

## Fix

Such a page is put to up to five other nodes at once, including learned ones, and the page that gets furthest without a gap wins. Counting gaps would not do: a cut-off node's page can
end after its first group. The client now also learns spare nodes from a map of version 1.

## Cost

While a group is really down, each page that meets it is fetched up to six times, and waits 2 s for a silent node.

## Test

`SearchTest`.
