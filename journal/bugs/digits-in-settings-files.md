# Settings files were written with the locale's digits

Topic: Commands

Found by a model testing the command line.

**How it showed.** One start under `ar_SA` rewrote `founded.toml` as `version = ١`, and the node never started again in any locale.
Its peers refused it meanwhile. `viewq init` spoiled `node.toml` and `client.toml` in the same way.

**Cause.** `"%d".formatted(...)` uses the default locale. The text that nodes hash to compare their settings was made like that too.

**Fix.** These files and that text no longer depend on the locale. A line such as `groups = ٦٤` is read as the number that it is,
and `founded.toml` is written back mended.

**Cost.** None.

**Tests.** `FoundingRecordTest.aFileThatWasWrittenWithTheDigitsOfALocaleOpens` and `ConfigTest.filesAndTheHashedSettingsAreTheSameInEveryLocale`.
