# Revoked tokens that still worked

Topic: Tokens and certificates

Found by a model testing overload and guards; the waiting claim by reading the code.

## How it showed

- A node that had lost its disk, or was down during a revocation, took the revoked token just after its start. The claim waited
  until its group could be reached, and the stolen robot got a task.
- A claim that was already waiting got a task for up to a minute after its token was revoked or had expired.
- `viewq revoke TOKEN` and `--token-file TOKEN` printed the token in their errors.

## Cause

The client ports opened with the revocations of whatever map the node had, and a token was judged only as a request arrived.
Errors quote their arguments.

## Fix

- `RevocationCheck` proposes a change that changes nothing, which the directory answers behind a barrier. Tokens count once
  the node's map is that new. Having met one peer would not do, since that may have been down too.
- With the directory down, nothing new can be revoked, so the node goes by the newest published map 2 s after it
  [reached a group that serves](stale-nodes-vouched-for-each-other.md).
- Operators' tokens still reach the node's own pages and `recover`. Otherwise a cluster that had lost all its disks could never be recovered.
- A revocation ends that token's waiting claims where their connections are, which also cancels those that were passed on. They get
  `outcome_unknown`, since 401 says that nothing was applied, and a task may have been on its way.
- A wait is cut to what is left of its token.
- All errors and warnings of commands pass through one place, which replaces whatever has the form of a token.

## Cost

A secure node is ready one round trip to the directory later, or 2 s later if the directory is down. No format changed.

## Tests

`ChangingClusterTest`: `aStartingNodeTakesNoTokenThatWasRevokedWhileItWasDown`, `nodesThatStartWhileTheDirectoryIsDownTakeTokens` and
`noErrorShowsATokenThatWasGivenInTheWrongPlace`. `SecurePortsTest`: `aNodeThatMayLackRevocationsServesOnlyItsOwnPagesToOperators`,
`aRevocationEndsTheWaitsOfThatTokenAlone` and `noClaimWaitsPastTheEndOfItsToken`.
