# An edited `nodes` in `client.toml` was overwritten

Topic: Commands

Found by a model testing the operator's tools.

**How it showed.** An operator put an address of their own into the list, and kept its layout. The next `viewq cluster` command dropped it without a word.

**Cause.** Only a changed layout counted as an edit.

**Fix.** A comment above the list has the checksum of the addresses that viewq wrote. An earlier release's list has none, and counts as edited if it has an address that no `node.toml` in the directory names,
or if it is not in the order of the nodes' numbers, as those releases wrote it.

It also counts as edited if it lacks a present node whose files are in the directory. A node that a command took out is not present, and one that was added from another copy has no files there.

**Cost.** If the first command after the upgrade gives a removed node's address to a new one, the list counts as edited too. The command warns of that.

**Test.** `ClientFileTest`.
