# A host name with an underscore ended in a stack trace

Topic: Commands

**Found by** a model that tried ordinary deployments.

**How it showed.** With `--nodes stack_viewq:7400`, as Compose names a service, `enqueue` worked, but `status`, `views`, `cluster` and `backup` crashed.

**Cause.** The JDK's HTTP client takes only host names that `java.net.URI` can parse.

**Fix.** `Credentials.request` dials such a host by its IP address. With TLS it refuses the name with exit code 2, since no certificate could match it.

**Test.** `OddHostTest`.
