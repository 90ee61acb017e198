# A Python worker with a timeout stopped asking, and lost its task

Topic: Workers

Found by a model testing the clients.

## How it showed

Behind a proxy, with `timeout_s=3`, a full disk refused a completion for 35 s. The task was requeued, and done twice.

## Cause

After the timeout the worker sent only `resolve`, which was refused too. A node keeps a lease for a refused `complete`, `requeue` or `extend`, but a `resolve` names no task.

## Fix

A worker's operations no longer time out. Nobody was waiting for that error.

An application's own `Session` with a timeout resolves in the same way before it sends its next operation. Nodes now [count that as a holder's asking](refused-resolve-held-nothing.md).

## Tests

`test_it_goes_on_asking_past_its_clients_timeout` in `test_refused_worker.py`.
