# Two imports of /dev/stdin refused each other

Topic: Import

Found by a model reading the code. With `import /dev/stdin < FILE`, the path was the identity in [the mark](import-edited-meanwhile.md), so a second file was refused as an edit of
the first while that ran, and `FILE` under its own name was not known.

The identity is now the real path, with links followed. A pipe or a deleted file has none. The cost: a link that is pointed at another file is another path, and is known only by
its rows and their number. `InterruptedImportTest.twoFilesOnDevStdinAreImportedSideBySide` shows it.

A model testing the fix found that an edit through a symbolic link was then added twice, since `sed -i` puts a file in the link's place. So only paths under `/dev` and `/proc` are followed. `soIsOneThatAnEditorHasPutInThePlaceOfALink` shows it.
