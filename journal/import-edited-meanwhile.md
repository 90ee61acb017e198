# A file that is edited between an interruption and its rerun

Known from the manual. A row without an id gets one from a hash of the whole file, so after any edit every such row is new, and those that were in are added again.

**Ids from the row alone** would mend that, but tomorrow's file would then lose each row that today's also had, without a word. The cluster sees the same requests
in both cases, so no choice of ids tells an edit from another file. Only the knowledge that an import did not finish does.

So `import` now leaves an empty file in `--scratch` while it sends, named after the input's path and its hash. A later run on that path with other contents is refused
until the first is finished, or the mark is deleted (`InterruptedImportTest`). That covers the usual case. It costs a refusal of the next day's file after an import that nobody finished.

What stays open: standard input, a copy under another name, another machine, or a scratch folder that a reboot has emptied. A mark in the cluster would cover
the last two, but not the first two, which have nothing in common with the interrupted run but some rows. `anEditedCopyUnderAnotherNameAddsNoRowAgain` shows it.
