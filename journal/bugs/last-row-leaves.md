# A live button slid under the finger when a list's last row left

Topic: The dashboard and alerts

Found by a model testing the dashboard on a phone's screen.

**How it showed.** A supervisor aimed at the last overdue task, and its robot completed it. The tap opened the neighbour's dialog.

**Cause.** The last row left no gap, so the browser scrolled the shorter list back. The guard took all scrolling for the user's own.

**Fix.** The last row leaves a gap too, and a refresh that scrolls a list or the page disables the buttons for a moment.

**Cost.** None.

**Test.** "no row slides under the finger when the last one leaves", in `phone.test.js`.
