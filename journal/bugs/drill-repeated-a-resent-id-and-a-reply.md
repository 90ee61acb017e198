# The drill repeated a task that was sent again in the middle of it, and a reply

Topic: Backups, founding and recovery

Found by a model that had read no code, and held the drill of `losing-a-site.md` twice with four robots at work.

**How it showed.** A recurring id had been finished in the gap. Its producer sent it again between the export and the import, so the stand-in was refused with exit code 3, and a robot did the task again. And a reply that had been taken in the gap could not be completed, since an earlier step had paused its queue. Its producer then heard twice.

**Cause.** The page took the list of conflicts for fixed while producers still wrote, and used a pause where it needed the consumer stopped.

**Fix.** Whatever claims replies stops with the robots. An exit code 3 sends the operator back to `gap`, which is also run once more before the robots start. With those steps the second drill lost and repeated nothing, in 255 tasks over both.

**Test.** None in the repository, since only the page changed. The page's final wording has not been drilled.
