# One old map silenced the alert for stuck moves

Topic: The dashboard and alerts

Found by a model testing the alerts.

**How it showed.** Moves waited for a node that was cut off, and `ViewqMovesStuck` never fired.

**Cause.** The rule took the fewest moves that any node knew of, and that node knew of none.

**Fix.** It counts only the nodes with the newest map.

**Cost.** None.

**Test.** "replicas move for an hour, and then no more, beside a node with an old map", in `monitoring/alerts.test.yml`.
