# Following import's advice added rows twice

Topic: Import

Found by a model testing `import`.

**How it showed.** A file had one row whose id was taken, and 100 rows without an id. `import` added those, exited with 3, and advised giving the row another id. The edited file added the 100 again.

**Cause.** Made-up ids come from all of a file's rows, so an edited file is a new one. The advice left that out.

**Fix.** It says to import such rows from a file of their own, and why. Keeping the mark of an unfinished import was weighed, but no rerun could clear it, and it would refuse the next day's file.

**Test.** `OneNodeTest.cancelledAndConflictingIdsAreToldApartFromRepeats`.
