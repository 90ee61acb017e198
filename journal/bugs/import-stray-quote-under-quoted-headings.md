# A stray quote under quoted headings swallowed rows

Topic: Import

Found by a model that compared `import` with the build 6ff92d9. Under `"id","item","qty"`, the rows from `o1,"Shelf,3` to `o3,Pipe 3",5` became one task, with a count and exit 0.

Quoted headings were taken as proof that the whole file quotes, and turned the check off. Rows that are typed or appended later do not keep that promise. The guess is gone: a row
speaks only for itself, by having all its filled cells in quotes. Two siblings passed too: a span that opened in a short row and closed after a word, and one with an empty `""` among
the swallowed rows. Now two full lines after a span's first are refused, unless the row quotes every cell and the span ends in a word, as an address does; and quotes that are a whole cell prove nothing.

The cost: a few cells of several lines under quoted headings need `--quotes csv`, as they do under bare ones. `ImportReadingTest.ambiguousTables` has each case.
