# Commands that exited with 0 and did nothing, or the opposite

Topic: Commands

Found by a model testing the commands.

**An id that begins with `-V` or `-h`.** Picocli took it for a cluster of short options, and a request for help silences all other errors.
One in 2,048 nanoids begins so. Turning clusters off leaves `--id=-Vq3` refused, and `setAllowOptionsAsOptionParameters` would let
`--id $UNSET --json` make a task named `--json`. So picocli now knows no short option, and a whole argument `-h` or `-V` is spelled out
before parsing. Help beside other names exits with 2, since `-h` itself is a legal id.

**An empty argument.** Picocli turns an empty boolean into `false` before any converter sees it, so `--paused "$UNSET"` resumed a queue, and
`--dry-run=` imported. The same mistake was in `token --zones ""` (a token for all zones), `resume ""`, `--worker ""`, `--label ""` and every
path, where `--data ""` meant the working directory. All are refused. An empty `--reason`, `--after` or search prefix does no harm, and still passes.

**`--json` printed nothing** for a usage error, for exit code 4, and for most failures of `import`. Any failure that has printed no result now prints
`{"error": {"code", "message"}}`, from one place.

The cost: scripts that passed such an empty argument on purpose must leave it out. `ZoneCommandsTest` has a test for each of the three.
