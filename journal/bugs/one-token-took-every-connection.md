# One token's connections kept every other client out

Topic: Tokens and certificates

An admitted limit, which a model reproduced while it went through those.

**How it showed.** One device's token filled a node's connections with waiting claims. Only strangers and idle connections gave way, so the next device's handshake was cut off.

**Fix.** While one token's name has over 7/8 of a full node's seats, its busy connections give way like idle ones. Nothing changes while there is room.

**Why 7/8.** A fleet may share one name, and strangers can push that down to its share. So the share is large. Two names that are both greedy can still fill a node, and the remedy is to revoke them.

**Test.** `SecurePortsTest.oneTokensWaitingClaimsKeepNoOtherTokenOut`.
