# The dashboard said that a task had left the list, when its group had not answered

Topic: The dashboard and alerts

Found by a model reading the code.

**How it showed.** While some groups answered and another did not, the latter's overdue tasks were replaced by "A task has left this list", as if released or completed.
On a phone, the warning that the list is incomplete can be scrolled out of sight.

**Cause.** The gap that keeps the other rows in place had one text, whatever the reason for the absence.

**Fix.** In an incomplete list, the gap says "Not known". It cost nothing.

**Test.** "a task whose group does not answer is not said to have left the list", in the dashboard's `phone.test.js`.
