# A double tap closed a refused release unseen

Topic: The dashboard and alerts

Found by a model testing the dashboard on a phone's screen.

**How it showed.** A robot extended its lease while the dialog was open. The first tap was refused, the second closed the dialog, and the row then left the list as if it had been released.

**Cause.** The refusal hid the button, so Close moved under the finger. And a failure that had been put in the dialog counted as seen.

**Fix.** The button stays, disabled. A failure is announced at the top of the page however its dialog is closed.

**Cost.** None.

**Test.** "a second tap does not hide that a release was refused", in `phone.test.js`.
