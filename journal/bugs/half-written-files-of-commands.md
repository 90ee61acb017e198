# Commands left parts of files on a full disk

Topic: Commands

Found by a model testing the operator's tools.

**How it showed.** `cluster add` met a full disk. Run again, it exited 0, and the new node's `node.toml` was empty. Reading the code showed the same in `client.toml`,
certificates, keys and `token --out`. `renew` even deleted a node's key before it wrote the new one.

**Cause.** The files were written in place, and `add` took any `node.toml` for a finished one.

**Fix.** Each is synced under another name and then renamed. `renew` has both the key and the certificate on disk before it renames either. `add` replaces an empty `node.toml`, which an earlier release may have left.

**Cost.** A sync for each file. A command that is killed can leave a file named `*.draft`, which nothing reads. To update `client.toml` takes the right to write its directory.

**Test.** `SiteFilesTest` and `ChangingClusterTest.addingAgainWritesSettingsThatWereLeftEmpty`.
