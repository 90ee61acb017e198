# `--paused null` resumed a queue

Topic: Commands

Found by a model testing the commands, after [the empty argument](commands-that-did-nothing.md) had been refused.

**How it showed.** `jq -r` prints `null` for a missing field. Given that, `configure --paused` resumed a queue, and `--dry-run=` made its change.

**Cause.** Picocli takes `null` and blanks for false, and only the empty text was looked for.

**Fix.** Only `true` and `false` pass.

**Cost.** None.

**Test.** `ZoneCommandsTest.aMissingFieldIsNotFalse`.
