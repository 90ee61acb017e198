# The dashboard for a supervisor

Topic: Tools

**The problem.** The page showed machines first, cut its lists at 200 tasks and 100 queues, and emptied them when one refresh failed. A wave could be neither followed nor recalled.

| question | choice, and why |
|---|---|
| How is a wave found? | By its zone and tag, or by a link in any task's row. The API lists no tags, and a list would cost an index for each zone. |
| Where does a trend come from? | From the page's own last two minutes. Nodes keep no history, and Grafana has the longer view. |
| How long has a task been overdue? | By the `Date` of the node's last answer, since a tablet's clock may be days off. The text changes in place, as a redrawn row moves under a finger. |
| What if the count changes while the dialog is open? | A recall and a redrive go ahead. A release of overdue tasks counts again and asks again if there are more, since each is a device that nobody has checked on. One that falls overdue in the last round trip, or in place of another, is still taken. |
| What does an old row allow? | Its history, but no release. |
| Pages | Lists across zones are fetched whole, up to a bound, so that the filter and the order cover them. One queue's tasks use the server's cursors. |

The screenshots showed what no assertion had: on a phone the work lay three screens below the machines. It now comes first on narrow screens.

The Grafana dashboard's queries run against a real Prometheus and a real node in a test. It has not been opened in Grafana itself.
