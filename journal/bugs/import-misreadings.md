# Tables that an import misread

Topic: Import

Found by a model testing the commands. Each ended with exit 0, and each has a case in `ImportReadingTest`.

| what happened | cause | fix |
|---|---|---|
| `dock-east` and `DOCK-EAST` became two locks | Spellings were told apart by 16 bits of `String.hashCode`. Case differs by 32, so those bits often agree | 24 bits of a well-mixed hash. One pair in 17 million still agrees by chance, and no pattern does. Names are now compared in capitals, which also joins `ß` and `SS`, and Cyrillic names in two cases |
| An unquoted comma moved a row's lock and payload along | A row could be wider than the header if the extra cells were empty | Only if all rows are equally wide, and not if each has a comma that could be text or a decimal mark |
| `SKU-100 Total` and a bare `,,,11` became tasks | Only a cell that was just the word counted | Also the word beside a value, and a row of only its columns' sums. Refusing any numeric row with a gap was weighed, and would refuse ordinary rows that have no lock |
| A scan lost its closing RS and EOT | Jackson trims everything up to U+0020, and cannot skip spaces before a quote without that | Control characters pass the parser as unpaired surrogates |
| One empty `Zone` cell let freezers and docks override `--zone` | The check saw where rows went, and the empty one went to the option's zone | It sees what the cells name |
| A column `Lock?` of `Y` and `N` became two shared locks | Only whole words were refused | A column of nothing but such letters is refused |

Bad rows are now listed in the order of their lines. The cost: a file whose `zone` column names only other zones than `--zone` needs `--map zone=zone`, even if some cells are empty.
