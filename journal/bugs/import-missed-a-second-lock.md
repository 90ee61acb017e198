# `import` took no lock, or a wrong one

Topic: Import

A model that tried other products' faults found three ways, of which two ended with exit code 0 and two robots in one aisle.

**A second lock's column went into the payload.** A heading that resembles a field was let through once another column filled that field. Since a task can have several locks, `aisle_lock` beside `lock` is now refused, with the option that settles it. `ImportReadingTest` had listed `lock` beside `Door lock` among the ordinary tables, and now lists it among the refused.

**A list was taken for one name.** PostgreSQL writes `{}` and `{pallet-9}`. The check knew three signs of a list, looked before the cell was cleaned, and looked at `lock` only for JSON. `LockCells` now has one rule for both columns: whatever has a separator, or is enclosed as some language writes a list, must be a JSON array. The price is that a table whose single locks have commas or braces needs `--trust-names`. `a/b` is still one name, as many places are written so.

**A label depended on the order of a row's locks,** and of its `after`, because the made-up id hashed the task's bytes. So an interrupted import could not be finished from a new export. The lists are now sorted first.
That alone would double every row of an import that 0.5.0 had begun. So the file gets both hashes, and the one that its queues have kept for the label says which ids to make. Rows that are equal only once sorted have another number in each scheme, and only those are kept in a table.
If the queues have forgotten the label, 2,000 labels later, a repeat of such an old import adds the rows whose lists were not sorted.

`ImportReadingTest` has the notations and headings. `ImportOutcomeTest` has the label, with ids and hashes that were made by 0.5.0 itself.
