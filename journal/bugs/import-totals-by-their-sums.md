# Plain rows refused as totals, and totals that passed

Topic: Import

Found by a model that reviewed the fix for [misread tables](import-misreadings.md), by comparing it with the build 6ff92d9. `ImportReadingTest` has each case.

| what happened | cause | fix |
|---|---|---|
| `,100555,0` under `lock,sku,priority` was refused | One cell that equalled its column's sum was enough, and zeros always do | A row without a label must have a sum that is not zero, and nothing but sums, averages and counts |
| `Cycle count,12-04,` and `Colgate Total,4,` were refused | A word and an empty cell were enough | The other rows must bear the word out: a neighbour has the value that it names, or a number is their sum |
| Sums under `1,200`, `$2.50` or `2,50 €` became tasks | Each cell was read in one way, and only if it was bare digits | A column is added up once for each decimal mark, without currencies and units |
| `SKU-1 Result` became a task | LibreOffice's word was missing | It is there |
| `pick,pallet,north` passed for a header | `pallet` was taken as proof of one | Words for things count only above codes, or if all headings are such. The header's line is now counted too |
| A stray quote in a row that omits its last cell swallowed two rows | The span's first line had to be as wide as a row | The cell must hold a delimiter, and unless that is a tab, any later line be as wide as a row |
| A quoted address of two lines, and JSON of several, were refused | The comma of `Springfield, IL` counted as a delimiter | One before a space counts only in a padded table. A doubled quote shows that the writer quotes |

The cost: a table of words alone, whose only usual heading is one such as `pallet`, needs `--header-line 1`.

Two kinds stayed open, and were [narrowed later](import-two-readings.md). `move,item,north` above other words, or a row of words above numbers, is, byte for byte, also a good table with a header. A row whose numbers do not add up, and whose label
is not just a word such as `Total` and names no neighbour, is also a good task. Refusing either would refuse files that were always read rightly.
