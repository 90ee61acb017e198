# Commands hung when a host died in the middle of an answer

Topic: Commands

**Found by** a model testing the operator's tools.

**How it showed.** `status`, `can-stop` and `cluster show` printed nothing and never ended, though two of three nodes served.

**Cause.** The timeout of the JDK's HTTP requests ends once the headers have come. Only `backup` also watched the body.

**Fix.** All commands that manage a cluster fetch through `WholeAnswer`, which applies the timeout to each silence within the body. `backup` lost its own copy of that.

**Tests.** `WholeAnswerTest`, and `DownloadTest` for a body that is slow but keeps coming.
