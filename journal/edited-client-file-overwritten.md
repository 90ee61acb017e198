# An edited `nodes` in `client.toml` was overwritten

Found by a model testing the operator's tools.

**How it showed.** An operator put an address of their own into the list, and kept its layout. The next `viewq cluster` command dropped it without a word.

**Cause.** Only a changed layout counted as an edit.

**Fix.** A comment above the list has the checksum of the addresses that viewq wrote. An earlier release's list has none, and counts as edited if it has an address that no `node.toml` in the directory names,
or if it is not in the order of the nodes' numbers, as those releases wrote it.

**Still open.** In such a list, an edit that only removed addresses goes unnoticed once. It looks like a list from which a command took a node, or that was written before
one was added from another copy of the directory. To take those for edits would leave them stale for good.

**Test.** `ClientFileTest`.
