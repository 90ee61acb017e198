# The dashboard freed the wrong pallet, or misled

Topic: The dashboard and alerts

Found by a model using the page in a browser, as a supervisor would.

## A press that missed its aim

On a phone the dialog's button lay under the row's, so two taps 150 ms apart released a running task unseen. At each refresh rows took the order of the
answer, so one slid under the pointer. After a release the dialog just closed, and a second tap opened the next row's.

| option | verdict |
|---|---|
| Put the dialog's button elsewhere | A row's button can be at any height |
| Freeze the list under the pointer | A finger does not hover, and a parked mouse would show old facts |
| Rows keep their places, and leave gaps | Chosen, but panels above can still push them, and gaps must close at some time |
| A button is disabled for 0.8 s after it appears, moves or is uncovered | Chosen too. In the dialog each touch begins the wait again |

That costs 0.8 s for each release. Every outcome is now announced. `phone.test.js` taps with the page's clock stopped.

## A stale dialog

`expect` had only state, holder and attempt. A revival sets the attempt back to 1, and a cancellation was looked for in a read before the write. The page now
sends the `episode` and `cancel_requested` that it showed, so the group decides. With that read gone, the ids `.` and `..` can be released too.

## False statements

| it said | cause | test |
|---|---|---|
| "Nothing is held" of a name copied from the page | The page spells out `\u0020`, and searched for those six characters. Now it and `viewq holder` try both readings | `supervisor.test.js`, `OneNodeTest` |
| Too few groups in old view changes | Reports were cut at 512 changes, and nodes forget at a restart. The cut is now 2,048, and an event from before some group's oldest known view is marked `partial` | `SurveyTest` |
| "None of them deeper" of a list that was cut | It ignored the cut | `large-cluster.test.js` |
| That a list of exactly 200 was cut | A full page has a `next`. It now asks for one more | The same |
| "Ready" of a drained node | The overview lacked the map's state | `open-cluster.test.js` |
| That a device could claim at once from a paused queue | It ignored the pause | `supervisor.test.js` |
| That the token was bad, after a proxy's 403, 404, 408 or page | Any answer that was not passing counted. Now only the API's `unauthenticated` does. For the same reason a gateway's JSON error passed for "not released" | `proxy.test.js` |

A task's reason was only in the release dialog, which a read-only user cannot open. It is now a column.
