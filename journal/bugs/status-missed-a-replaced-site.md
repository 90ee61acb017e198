# `status` did not name the tasks that a replaced site had set aside

Topic: Backups, founding and recovery

Found by a model testing the fix that [lets a new site replace a forgotten one](forgotten-site-kept-out.md).

**How it showed.** The old nodes returned, and wrote their confirmed tasks to `set-aside/`. Only their own logs and metrics said so.

**Cause.** `status` asks the nodes of the map, and those of a replaced site never enter it.

**Fix.** They show the directory their map, as other returning nodes do. It notes their names and addresses with the successor (`replaced_nodes`, at level 2), and `status` asks them too. An answer under another name is ignored.

**Cost.** The note stays for good. If those addresses drop packets, `status` takes 2 s longer.

**Test.** `ForgetfulDirectoryTest.statusNamesTheTasksThatAReplacedSiteHasSetAside`.
